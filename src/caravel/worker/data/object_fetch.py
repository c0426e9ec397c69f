"""The state of one object's fetch, and of the calls that wait for it."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.download import Download
from caravel.worker.data.objects import ObjectKey

FetchCallback = Callable[[list[OutputReference], StorageFullError | None], None]


@dataclass(slots=True, eq=False)
class FetchWaiter:
    """One call of `Fetcher.fetch_inputs`."""

    on_done: FetchCallback
    task_index: int | None
    remaining_count: int = 0
    missing: list[OutputReference] = field(default_factory=list)
    error: StorageFullError | None = None


@dataclass(slots=True, eq=False)
class ObjectFetch:
    key: ObjectKey
    reference: OutputReference  # The one of the newest generation.
    due_at: float
    sequence_number: int
    unreceived_size: int
    waiters: list[tuple[FetchWaiter, OutputReference]] = field(default_factory=list)
    download: Download | None = None  # Created when the window first selects the fetch.
    cancel_stored_read: Callable[[], object] | None = None

    source: WorkerId | None = None  # Set exactly while the fetch is in the window.
    depth: int = 0  # See `wire.OpenTransfer`. It changes only with `source`.
    failed_sources: list[WorkerId] = field(default_factory=list)
    interruption_count: int = 0  # Since the last byte.

    transfer_id: int | None = None  # Set while `source` has an open transfer.
    start_offset: int = 0
    granted_size: int = 0
    opened_at: float | None = None  # Until the source's first answer.

    @property
    def queue_key(self) -> Hashable:
        """A relay may lack one object's bytes, which must not hold back the others."""
        return self.sequence_number if self.depth else self.source

    def get_received_size(self) -> int:
        return self.reference.size - self.unreceived_size
