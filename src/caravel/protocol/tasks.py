"""Records that describe one task to the workers."""

from collections.abc import Iterable
from operator import attrgetter
from typing import Literal

import msgspec

from caravel.protocol.blob_pins import ShardIndex, build_pin_id
from caravel.protocol.blob_stripes import StripeTable, build_striped_id, split_blob_id
from caravel.protocol.identifiers import BlobId, RunId, WorkerId, build_output_blob_id
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE, MAX_SUMMARIZED_INPUT_COUNT
from caravel.protocol.output_forms import CommittedForm, ItemReaders, Remainder
from caravel.protocol.output_parts import PartSummary
from caravel.protocol.placement import GroupHint, InputSummary, TaskEstimate
from caravel.protocol.plan import ReturnedGraph, TaskTemplate
from caravel.protocol.ranges import (
    MAX_DURATION_S,
    MAX_OUTPUT_SIZE,
    clamp_execution_times,
    clamp_size,
    clamp_time,
)
from caravel.protocol.structs import FrozenRecord, Record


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
    is_stored: bool  # A durable blob under `get_blob_id` holds the output.
    reader_count: int = 1  # The number of successors, or 1 if there is none.
    source_run_id: RunId | None = None  # The run that stored the output, if that is another one.
    has_globals: bool = False  # See `TaskOutput`.
    is_unverified: bool = False  # Likewise.
    # The shard that stores the blob under a pin of `source_run_id`, if that is not the run's own.
    blob_shard_index: ShardIndex | None = None
    format_version: int = 0  # These two are those of `TaskOutput`.
    value_digest: bytes = b""
    stripes: StripeTable = b""  # Set if several pins of `source_run_id` hold it instead.
    parts: PartSummary | None = None  # Set if a reader can fetch one of its items.

    def __post_init__(self) -> None:
        if not 0 <= self.size <= MAX_OUTPUT_SIZE:
            self.size = clamp_size(self.size)

    def get_blob_id(self, run_id: RunId) -> BlobId:
        """Return the ID by which the output is read. It may be a pin's, or a striped one."""
        run_id = self.source_run_id or run_id
        if self.stripes:
            return build_striped_id(run_id, self.size, self.stripes)
        if self.blob_shard_index is None:
            return build_output_blob_id(run_id, self.digest)
        return build_pin_id(run_id, self.digest, self.blob_shard_index)

    def list_blob_ids(self, run_id: RunId) -> list[BlobId]:
        """Return the IDs that a run references to keep the output."""
        blob_id = self.get_blob_id(run_id)
        return split_blob_id(blob_id) if self.stripes else [blob_id]

    def build_form(self, remainder: Remainder | None = None) -> CommittedForm:
        parts = self.parts
        readers = None if parts is None else ItemReaders(parts.part_count, parts.is_detached)
        return CommittedForm(self.format_version, self.value_digest, remainder, readers)

    @property
    def size_per_reader(self) -> int:
        """A copy of a shared output serves several tasks, so each bears a part of its cost."""
        return self.size // self.reader_count

    @property
    def is_durable(self) -> bool:
        return self.is_stored or self.inline_data is not None

    @property
    def is_readable(self) -> bool:
        """False for the lost value of a returned graph, which no one task can restore."""
        return self.size > 0


def summarize_inputs(outputs: Iterable[OutputReference]) -> list[InputSummary]:
    """Describe where the bytes of one task's inputs are, in a bounded number of entries."""
    summaries: dict[WorkerId | int | None, InputSummary] = {}
    for output in outputs:
        if output.inline_data is None:
            key = output.task_index if output.reader_count > 1 else output.holder
            if summary := summaries.get(key):
                summary.size += output.size
            else:
                summaries[key] = InputSummary(
                    output.task_index, output.holder, output.size, output.reader_count
                )
    items = list(summaries.values())
    if len(items) > MAX_SUMMARIZED_INPUT_COUNT:
        items.sort(key=attrgetter("size"), reverse=True)
        remainder = items[MAX_SUMMARIZED_INPUT_COUNT - 1]
        remainder.holder = None
        while items[-1] is not remainder:
            remainder.size += items.pop().size
    return items


class TaskSpec(Record):
    """Everything that the owner of a task needs to execute it."""

    run_id: RunId
    task_index: int
    epoch: int
    stage: float  # The leader sets it. A run's tasks start in this order.
    template: TaskTemplate
    arguments: bytes
    literal_blob_ids: list[BlobId]
    inputs: list[OutputReference]
    is_durable: bool  # A run output or a checkpoint: inline or uploaded before it commits.
    expected_digest: bytes | None = None  # Set for a restore.
    is_isolated: bool = False  # See `ISOLATION_LOSS_COUNT`.
    max_inline_size: int = MAX_INLINE_OUTPUT_SIZE  # An output up to this size is in its commit.
    # The worker claims the task again as it starts it, so the store knows what ran at a loss.
    must_claim_start: bool = False
    excluded_worker_ids: tuple[WorkerId, ...] = ()  # They failed or declined it. A placement hint.
    # The leader adds the remaining fields, which are hints too.
    estimate: TaskEstimate = msgspec.field(default_factory=TaskEstimate)
    group_index: int = 0
    group: GroupHint = GroupHint()
    successor_probability: float = 0.0  # That its commit makes a task ready.
    successor_share: float = 0.0  # Its successors, each divided among its uncommitted inputs.
    sibling_outputs: list[OutputReference] = []  # Other inputs of the joins that wait only for it.
    relay: WorkerId | None = None  # It got tasks of the same fan-out, and so their shared inputs.
    repeated_upload_fault_count: int = 0  # See `FaultCounts`.
    # Of a returned task: its rank in depth-first order, between two indices of the plan.
    position: float | None = None
    random_seed: bytes = b""  # See `build_task_seed`.
    is_recovery: bool = False  # A restore, a second attempt, or a task that has lost an owner.
    is_nested: bool = False  # A task has submitted its run.
    # Of a run output or a checkpoint: how many such tasks its run has. Their uploads are spread.
    durable_task_count: int = 0
    max_remainder_size: int = 0  # 0 if the output will not be recomputed.
    remainder_base: bytes = b""  # The compression dictionary of its remainder.
    committed_form: CommittedForm | None = None  # Set for a restore.
    package_directory: str = ""  # Its worker sets it, if it has built an environment for the run.
    # The error type and the message. The worker commits them as the output, and runs no function.
    allowed_failure: tuple[str, str] | None = None
    read_inputs: list[OutputReference] | None = None  # See `get_read_inputs`.
    second_attempt_limit_s: float = 0.0  # Set for a second attempt. See `FirstAttempt.limit_s`.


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
    returned_graph: ReturnedGraph | None = None  # Then `receipts` are those of its stored blobs.
    package_versions: str = ""  # The worker's, of the packages that the run had not pinned.
    drawn_mask: int = 0  # A bit for each global generator that it drew from, in the seeds' order.
    # It holds a function with the values of its globals, so only the owner and admins may read it.
    has_globals: bool = False
    is_unverified: bool = False  # It has a type whose bytes may depend on its process.
    needs_checkpoint: bool = False  # See `TaskSucceeded`.
    blob_shard_index: ShardIndex | None = None  # Another shard that has logged a pin for it.
    unverified_name: str = ""  # Of that type, or of another cause.
    format_version: int = 0  # See `OUTPUT_FORMAT_VERSION`.
    value_digest: bytes = b""  # Set if it has masked elements. It covers all the other bytes.
    remainder: Remainder | None = None  # With it, an unverified output needs no upload.
    load_s: float = 0.0  # From the request to its executor until `started_at`, if that is notable.
    executor_wait_s: float = 0.0  # From taking its slot until that request, likewise.
    stripes: StripeTable = b""  # Their holders have logged a pin for each.
    parts: PartSummary | None = None
    suspended_s: float = 0.0  # Between its start and its end, and not part of `duration_s`.

    def __post_init__(self) -> None:
        clamp_execution_times(self)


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


STORE_UNREACHABLE_TYPE_NAME = "StoreUnreachable"
DISK_HUNG_TYPE_NAME = "DiskHung"
WORKER_LOST_TYPE_NAME = "WorkerLost"


class AttemptFailure(Record):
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
    duration_s: float = 0.0  # For which the attempt held its slots.
    is_of_item: bool = False  # `node[key]` has failed for an input. That is not retried.
    is_of_function_load: bool = False  # As when a setup function has raised.

    def __post_init__(self) -> None:
        self.duration_s = clamp_time(self.duration_s, MAX_DURATION_S)
