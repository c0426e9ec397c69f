"""The state of one object's fetch, of its transfers, and of the calls that wait for it."""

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
class Transfer:
    """A range of an object from one source. It is in the reader's window until its removal."""

    fetch: "ObjectFetch"
    source: WorkerId
    depth: int  # See `wire.OpenTransfer`.
    due_at: float
    sequence_number: int
    end_offset: int
    unreceived_size: int
    interruption_count: int = 0  # Since the last byte.

    transfer_id: int | None = None  # Set while it is open at `source`.
    granted_size: int = 0
    opened_at: float | None = None  # Until the source's first answer.

    @property
    def queue_key(self) -> Hashable:
        """A relay may lack one object's bytes, which must not hold back the others."""
        return self.sequence_number if self.depth > 0 else self.source

    def get_offset(self) -> int:
        return self.end_offset - self.unreceived_size

    def get_granted_offset(self) -> int:
        return self.get_offset() if self.transfer_id is None else self.granted_size

    def move_end(self, end_offset: int) -> None:
        self.unreceived_size += end_offset - self.end_offset
        self.end_offset = end_offset


@dataclass(slots=True, eq=False)
class ObjectFetch:
    """The bytes before the range of `head`, and those after the last range, have arrived."""

    key: ObjectKey
    reference: OutputReference  # The one of the newest generation.
    due_at: float
    missing_range: tuple[int, int]  # Valid while there is no `head`.
    waiters: list[tuple[FetchWaiter, OutputReference]] = field(default_factory=list)
    download: Download | None = None  # Created when the window first selects a transfer.
    cancel_stored_read: Callable[[], object] | None = None
    end_callbacks: list[Callable[[], None]] = field(default_factory=list)

    head: Transfer | None = None  # None while the shard is asked.
    depth: int = 0  # In the holder's tree of relays.
    failed_sources: list[WorkerId] = field(default_factory=list)
    is_spliced: bool = False  # The download may have bytes of several sources.

    tail: Transfer | None = None  # From a second source.
    may_split: bool = True
    watch_ids: dict[WorkerId, int] = field(default_factory=dict)
    idle_sources: list[WorkerId] = field(default_factory=list)  # They have the whole object.

    def has_split(self) -> bool:
        """Until then, `tail` only waits for spare capacity, and `head` has the whole range."""
        return bool(self.head and self.tail and self.head.end_offset < self.tail.end_offset)
