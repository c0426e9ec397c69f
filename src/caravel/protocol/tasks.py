"""Records that describe one task to the workers."""

from collections import Counter
from typing import Literal

from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.structs import FrozenRecord, Record

Ticket = tuple[float, int, int]
"""`(deadline, task_index, epoch)`: the right to claim a task while its epoch is unchanged."""

Attachment = tuple[int, bytes, bytes]
"""`(task_index, digest, data)`: a small input that travels with tickets, to save a fetch."""


class BlobReceipt(FrozenRecord, frozen=True):
    """A replica's statement that it synced a set of blobs."""

    replica_index: int
    nonce: int
    gc_epoch: int


class OutputReference(Record):
    """A committed output and its location."""

    task_index: int
    digest: bytes
    size: int
    holder: WorkerId | None
    generation: int  # Advances whenever `holder` changes.
    inline_data: bytes | None
    is_stored: bool  # A durable blob under `build_output_blob_id` holds the output.
    reader_count: int = 1  # The number of successors, or 1 if there is none.

    @property
    def size_per_reader(self) -> int:
        """A copy of a shared output serves several tasks, so each bears a part of its cost."""
        return self.size // self.reader_count

    @property
    def is_durable(self) -> bool:
        return self.is_stored or self.inline_data is not None


def sum_sizes_by_holder(outputs: list[OutputReference]) -> Counter[WorkerId | None]:
    """Return the transfer that one reader of `outputs` saves by running on each holder."""
    sizes: Counter[WorkerId | None] = Counter()
    for output in outputs:
        sizes[output.holder] += output.size_per_reader
    return sizes


class TaskSpec(Record):
    """Everything that the owner of a task needs to execute it."""

    run_id: RunId
    task_index: int
    epoch: int
    deadline: float  # Queue order only; no safety property depends on it.
    template: TaskTemplate
    arguments: bytes
    literal_blob_ids: list[BlobId]
    inputs: list[OutputReference]
    is_durable: bool  # A run output or a checkpoint: inline or uploaded before it commits.
    expected_digest: bytes | None = None  # Set for a restore.
    is_isolated: bool = False  # See `ISOLATION_LOSS_COUNT`.
    max_inline_size: int = MAX_INLINE_OUTPUT_SIZE  # An output up to this size is in its commit.
    is_in_narrow_stage: bool = False  # Its run has few ready tasks, so its delay delays the run.
    prefetching_worker: WorkerId | None = None  # The recipient of its `JoinInputsCommitted`.
    # The worker claims the task again as it starts it, so the store knows what ran at a loss.
    must_claim_start: bool = False
    excluded_worker_ids: tuple[WorkerId, ...] = ()  # They failed or declined it. A placement hint.


class TaskOutput(Record):
    """The result of one successful execution."""

    digest: bytes
    size: int
    inline_data: bytes | None
    started_at: float  # Unix time.
    duration_s: float
    receipts: list[BlobReceipt] | None = None  # Of the upload of a durable output.
    log_text: str = ""  # Standard output and standard error, bounded.
    fetch_s: float = 0.0


FailureKind = Literal[
    "exception",
    "timeout",
    "crash",
    "serialization",
    "worker_loss",
    "digest_mismatch",
    "cancelled",
    "declined",  # The function has not started, and this worker cannot run it.
    "worker_fault",  # The worker's machine failed the attempt, for example with a full disk.
]


class TaskFailure(Record):
    """`exception` and `timeout` spend a retry. `crash` and `worker_fault` share their own bound.

    `declined` fails a run only once every worker has declined. The other kinds are final.
    """

    kind: FailureKind
    type_name: str
    message: str
    traceback_text: str = ""
    arguments_text: str = ""
    pickled_exception: bytes | None = None
    log_text: str = ""
