"""One attempt to read one object from one source."""

import asyncio
import enum
from collections.abc import Callable

import xxhash

from caravel.protocol.identifiers import WorkerId
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.wire import FetchRequest


class Outcome(enum.Enum):
    COMPLETE = enum.auto()
    REDIRECTED = enum.auto()
    MISSING = enum.auto()  # The source lacks the object, refused the connection or is silent.
    CORRUPT = enum.auto()
    ABORTED = enum.auto()  # The source is a working relay that lost its own source.
    INTERRUPTED = enum.auto()  # A connection closed or a datagram was lost; the source may work.


class Download:
    """Collects a bulk object in `buffer`, and a small one, which has no buffer, in `data`."""

    __slots__ = (
        "_on_end",
        "_progress",
        "buffer",
        "data",
        "hasher",
        "outcome",
        "received_size",
        "redirect_target",
        "request",
        "size",
        "source",
        "view",
        "written_size",
    )

    def __init__(
        self,
        source: WorkerId,
        request: FetchRequest,
        size: int,
        buffer: Buffer | None,
        on_end: Callable[["Download"], None],
    ) -> None:
        self.source = source
        self.request = request
        self.size = size
        self.buffer = buffer
        self.view = None if buffer is None or buffer.path else buffer.map_view()
        self.data = b""
        self.received_size = 0
        self.written_size = 0  # A relay may send this prefix of `buffer`.
        self.hasher = xxhash.xxh3_128()
        self.outcome: Outcome | None = None
        self.redirect_target: WorkerId | None = None
        self._on_end = on_end
        self._progress: asyncio.Future[None] | None = None

    def append_data(self, data: bytes | memoryview) -> None:
        if self.view is None:
            self.data += data
        else:
            self.view[self.received_size : self.received_size + len(data)] = data
        self.hasher.update(data)
        self.record_progress(len(data))

    def record_progress(self, byte_count: int) -> None:
        """Count bytes that are already written and hashed, and wake the relays."""
        self.written_size = self.received_size = self.received_size + byte_count
        self._notify_progress()

    def get_progress_future(self) -> asyncio.Future[None]:
        """Return a shared future, not to be cancelled, for the next bytes or the outcome."""
        if self._progress is None:
            self._progress = asyncio.get_running_loop().create_future()
        return self._progress

    def is_backlogged(self) -> bool:
        """Return whether reading must pause until the progress future is done."""
        return False

    def verify_digest(self) -> Outcome:
        is_intact = self.hasher.digest() == self.request.key[2]
        return Outcome.COMPLETE if is_intact else Outcome.CORRUPT

    def set_outcome(self, outcome: Outcome) -> None:
        self.outcome = outcome
        self.view = None
        self._notify_progress()
        self._on_end(self)

    def _notify_progress(self) -> None:
        if self._progress is not None:
            self._progress.set_result(None)
            self._progress = None
