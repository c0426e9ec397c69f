"""Messages between a worker and a shard leader about the copies that shorten a recovery."""

from array import array
from collections.abc import Iterable, Sequence

from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import Message
from caravel.protocol.tasks import OutputReference

# Of a worker's memory limit. Beyond it, the least recently used lineage copies are evicted.
LINEAGE_COPY_SHARE = 0.25


class ListOutputs(Message):
    """Asks which outputs of a run the worker stores. The reply is `StoredOutputs`."""

    run_id: RunId
    request_id: int


class StoredOutputs(Message):
    run_id: RunId
    request_id: int
    fingerprints: bytes  # From `pack_fingerprints`.


class UpdateLineageCopies(Message):
    """Asks the worker to fetch `outputs`, and to cache them also after their consumption."""

    run_id: RunId
    outputs: list[OutputReference]
    released_indices: list[int] = []  # Earlier lineage copies that no recomputation would read.


def compute_fingerprint(task_index: int, digest: bytes) -> int:
    """A worker may store the result of a superseded execution, so the index is not enough."""
    return int.from_bytes(digest[:8], "little") ^ task_index


def pack_fingerprints(fingerprints: Iterable[int]) -> bytes:
    return array("Q", fingerprints).tobytes()


def unpack_fingerprints(data: bytes) -> Sequence[int]:
    return memoryview(data).cast("Q")
