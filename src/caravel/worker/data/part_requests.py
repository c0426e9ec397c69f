"""A reader's request for parts of several outputs, and the bundle that answers it."""

import struct
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

from caravel.protocol.identifiers import RunId

# The task index and the digest of an output, the root of its parts, and a key ID.
_REQUEST = struct.Struct("<I16sQq")
pack_request = _REQUEST.pack


class Bundle(NamedTuple):
    """An awaited object under `build_bundle_key`. Whoever asked for it discards it."""

    digest: bytes
    size: int
    missing_indices: list[int]  # Of the requests whose parts it lacks.


BundleCallback = Callable[[Bundle | None], None]


class Bundler(Protocol):
    def create_bundle(
        self, run_id: RunId, requests: bytes, expected_size: int, on_done: BundleCallback
    ) -> Callable[[], object]:
        """Call `on_done` later, with None if it has no part or no space.

        Return a function that cancels the call.
        """


def iterate_requests(requests: bytes) -> Iterator[tuple[int, bytes, int, int]]:
    return _REQUEST.iter_unpack(requests)
