"""The stored state of one run. Snapshots and the history hold it as it is."""

import contextlib
from typing import Any

import msgspec

from caravel.protocol import plan_packing
from caravel.protocol.client_messages import RerunReason, RunFailure, RunStatus, TaskLog
from caravel.protocol.edge_sets import get_input_bounds, get_successor_bounds, iterate_lengths
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.pipeline_messages import PipelineOrigin
from caravel.protocol.plan import Plan, unpack_indices
from caravel.protocol.ranges import clamp_execution_times
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.run_data_messages import ReuseTable
from caravel.protocol.structs import Record
from caravel.protocol.task_graph import Expansion
from caravel.protocol.tasks import AttemptFailure, OutputReference
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.versions import remove_format_version
from caravel.store.runs.columns import ColumnCapture, TaskColumn
from caravel.store.runs.remainders import RemainderTable
from caravel.store.runs.segments import decode_segments, encode_segments, join_frames, split_frames

RECORD_FORMAT_VERSION = 2
SEGMENTED_FORMAT_VERSION = 3  # Of a run that had over `segment_task_count` tasks at its submission.


class RunHeader(Record):
    run_id: RunId
    name: str | None
    user: str
    priority: int
    finish_branches: bool = False
    pool: str = DEFAULT_POOL
    is_shared: bool = False
    parent_run_id: RunId | None = None  # Set if a task submitted the run.
    retry_of: RunId | None = None
    reuse_of: RunId | None = None
    rerun_reasons: list[RerunReason] = []
    pool_slot_count: int = 0
    pipeline: PipelineOrigin | None = None

    def get_code_owner(self) -> str:
        return self.pipeline.user if self.pipeline else self.user


class FirstAttempt(Record):
    """A late attempt that goes on, while the task's owner has a second one."""

    worker_id: WorkerId
    epoch: int
    started_at: float
    repeated_at: float
    limit_s: float  # A second attempt that runs this long is late too, and is stopped.


class Assignment(Record):
    """The ownership record of a task that is ready, or whose output is being restored."""

    owner: WorkerId | None
    claim_request_id: int = -1  # Identifies a repeat of the claim that set `owner`.
    is_isolated: bool = False
    waiters: list[WorkerId] | None = None  # Workers that reported the output as unreachable.
    is_started: bool = False  # Known only for restores and with `TaskSpec.must_claim_start`.
    is_replaceable: bool = False  # No task has read the output, and its successors wait.
    # Set while the task is unowned and the leader is to choose its worker, after this delay.
    delay_s: float | None = None
    delayed_at: float = 0.0
    # A released owner and its epoch, until another worker claims the task. It may still commit.
    suspected_execution: tuple[WorkerId, int] | None = None
    # Set while a restore is blocked: it is unowned and not on offer until these are restored.
    awaited_inputs: dict[int, None] | None = None
    # Under any owner. Its side effects may then be half done, so a restore cannot be cancelled.
    was_started: bool = False
    is_unplanned: bool = False  # A restore that is unowned and not on offer until `PlanRestores`.
    first_attempt: FirstAttempt | None = None
    is_confirmed: bool = False  # By `KeepAttempt`.


class Commit(Record):
    worker_id: WorkerId
    log_index: int
    committed_at: float
    started_at: float
    duration_s: float
    fetch_s: float
    drawn_mask: int = 0  # See `TaskOutput`.
    load_s: float = 0.0  # Likewise.
    executor_wait_s: float = 0.0  # Likewise.
    suspended_s: float = 0.0  # Likewise.

    def __post_init__(self) -> None:
        clamp_execution_times(self)


class FaultCounts(Record):
    failure_count: int = 0
    crash_count: int = 0
    loss_count: int = 0
    isolated_loss_count: int = 0
    restore_count: int = 0
    # The workers that were lost while the task ran alone, and had not returned at the last loss.
    absent_worker_ids: tuple[WorkerId, ...] = ()
    failed_restore_count: int = 0  # While an uncommitted task waited for the output.
    first_failed_restore_at: float = 0.0
    started_loss_count: int = 0
    worker_errors: dict[WorkerId, str] = {}  # Of the attempts that failed or were declined.
    stale_epochs: list[int] = []  # Of the executions that finished after a takeover.
    takeover_delay_s: float = 0.0
    has_cpu_mismatch: bool = False  # A restore on another CPU type gave other bytes.
    tried_reader_ids: list[WorkerId] = []  # They became the holder because they may have a copy.
    lost_holder: WorkerId | None = None  # While one of those readers takes its place.
    exit_epochs: list[int] = []  # Of the executions whose owner's exit skipped `takeover_delay_s`.
    last_error: str | None = None
    first_attempt_at: float | None = None  # The start of its first failed attempt.
    worker_fault_count: int = (
        0  # Of `crash_count`, the faults of workers that were new to the task.
    )
    repeated_upload_fault_count: int = 0  # The `StoreUnreachable` faults beyond those.
    allowed_failure: tuple[str, str] | None = None  # See `TaskSpec`.
    second_attempt_count: int = 0
    stalled_s: float = 0.0  # See `TaskInfo`.


class Decline(Record):
    """The workers that cannot run the tasks of one template."""

    first_failure: AttemptFailure
    worker_ids: dict[WorkerId, None]  # Unlike a set, this has the same order on every replica.


class ReuseState(Record):
    """The outputs of an earlier run that the tasks of returned graphs may take."""

    table: ReuseTable
    reusing_indices: dict[int, None]  # The tasks whose inputs are all in `matched_indices`.
    matched_indices: dict[int, None]  # The tasks that equal one of the earlier run.
    match_counts: dict[bytes, int] = {}  # By signature.


class DeferredTasks(Record):
    """A range of the successors of `input_index`, whose counters do not reflect its commit yet.

    Without `input_index`, it is a range of the run's tasks, whose roots are not ready yet.
    """

    input_index: int | None
    start: int
    stop: int
    log_index: int  # Of the entry that deferred them.


class RunRecord(Record):
    """The lists from `pending_input_counts` to `commits` have one item per task."""

    header: RunHeader
    plan: Plan  # It also has the templates and blobs of `expansions`, but not their tasks.
    submitted_at: float
    pending_input_counts: list[int]
    pending_reader_counts: list[int]
    epochs: list[int]
    ready_indices: list[int | None]
    outputs: list[OutputReference | None]
    commits: list[Commit | None]
    template_task_counts: list[int]
    template_commit_counts: list[int]
    pending_output_count: int
    assignments: dict[int, Assignment] = {}
    fault_counts: dict[int, FaultCounts] = {}
    logs: list[TaskLog] = []
    log_size: int = 0
    status: RunStatus = RunStatus.PENDING
    failure: RunFailure | None = None
    finished_at: float | None = None
    declines: dict[int, Decline] = {}  # By template index.
    released_holders: dict[WorkerId, bool] = {}  # The latest `ReleaseWorker.has_exited` of each.
    checkpointed_names: list[str] = []  # The functions that a retry made checkpoints.
    expansions: list[Expansion] = []
    edge_count: int = 0  # As `plan_size`, it includes the expansions, and is set by the first.
    plan_size: int = 0
    reuse: ReuseState | None = None
    reused_indices: dict[int, None] = {}
    committed_output_indices: list[int] = []  # The tasks of the run's outputs, in commit order.
    task_failures: list[RunFailure] = []  # Without their logs.
    failure_size: int = 0
    uncommitted_slot_s: float = 0.0  # Of the attempts that failed or were cancelled.
    # Reused outputs that a task will need. Each already counts as a reader of its inputs.
    expected_restore_indices: dict[int, None] = {}
    # Stored outputs that are neither checkpoints nor the run's. Its completion releases them.
    # True if only its unverified type made it stored, False if its function asked for a checkpoint.
    temporary_indices: dict[int, bool | None] = {}
    temporary_size: int = 0
    unsurveyed_ids: list[WorkerId] = []  # Of the latest `PlanRestores`.
    remainders: RemainderTable = msgspec.field(default_factory=RemainderTable)
    stored_sizes: dict[str, int] = {}  # See `RunInfo`.
    # The tasks with an allowed failure, and their descendants that have become ready.
    tainted_indices: dict[int, None] = {}
    unsaved_indices: dict[int, None] = {}  # Their other inputs, while the holders upload those.
    failed_attempts: list[Attempt] = []  # The first ones. All count in `uncommitted_slot_s`.
    stopped_attempts: list[Attempt] = []  # By the run's failure or cancellation. Likewise.
    # What second attempts have used in vain or have reserved, less a credit for each that has won.
    second_attempt_slot_s: float = 0.0
    deferred_tasks: list[DeferredTasks] = []


def is_segmented(record: RunRecord) -> bool:
    """Return whether work that is linear in the run must be done in slices."""
    return isinstance(record.pending_input_counts, TaskColumn)


def create_record(
    header: RunHeader, plan: Plan, now: float, segment_task_count: int = 0
) -> RunRecord:
    def create_column(item: Any = None, length: int = 0) -> list[Any]:
        is_large = 0 < segment_task_count < plan.task_count
        return TaskColumn(item, length) if is_large else [item] * length

    input_counts, reader_counts = create_column(), create_column()
    input_counts += iterate_lengths(get_input_bounds(plan))
    reader_counts += iterate_lengths(get_successor_bounds(plan))
    template_task_counts = [0] * len(plan.templates)
    for template_index in iterate_in_slices(unpack_indices(plan.template_indices)):
        template_task_counts[template_index] += 1
    return RunRecord(
        header,
        msgspec.structs.replace(
            plan,
            templates=plan.templates.copy(),
            inline_blobs=plan.inline_blobs.copy(),
            stored_blob_ids=plan.stored_blob_ids.copy(),
        ),
        submitted_at=now,
        pending_input_counts=input_counts,
        pending_reader_counts=reader_counts,
        epochs=create_column(0, plan.task_count),
        ready_indices=create_column(None, plan.task_count),
        outputs=create_column(None, plan.task_count),
        commits=create_column(None, plan.task_count),
        template_task_counts=template_task_counts,
        template_commit_counts=[0] * len(plan.templates),
        pending_output_count=len(unpack_indices(plan.output_indices)),
    )


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(RunRecord)
_columns_decoder = msgspec.msgpack.Decoder(tuple[list[bytes], list[int]])
_COLUMN_DECODERS: dict[str, msgspec.msgpack.Decoder[Any]] = {
    "pending_input_counts": msgspec.msgpack.Decoder(list[int]),
    "pending_reader_counts": msgspec.msgpack.Decoder(list[int]),
    "epochs": msgspec.msgpack.Decoder(list[int]),
    "ready_indices": msgspec.msgpack.Decoder(list[int | None]),
    "outputs": msgspec.msgpack.Decoder(list[OutputReference | None]),
    "commits": msgspec.msgpack.Decoder(list[Commit | None]),
}


class RecordCapture:
    """The present state of a segmented record, which may change while `encode` pauses."""

    def __init__(self, record: RunRecord) -> None:
        self._plan = record.plan  # Only its columns are read later, and they never change.
        empty_columns: dict[str, Any] = {name: [] for name in _COLUMN_DECODERS}
        plan = plan_packing.remove_columns(record.plan)
        self._rest = _encoder.encode(msgspec.structs.replace(record, plan=plan, **empty_columns))
        self._columns = [ColumnCapture(getattr(record, name)) for name in _COLUMN_DECODERS]

    def encode(self) -> bytes:
        frames = []
        with contextlib.ExitStack() as captures:
            for column in self._columns:
                captures.callback(column.close)
            for column in self._columns:
                frames.append(encode_segments(column.iterate_segments()))
                column.close()
        plan = plan_packing.pack_plan(self._plan)
        plan_columns = _encoder.encode((plan_packing.list_columns(plan), plan.column_sizes))
        return join_frames([self._rest, plan_columns, *frames], bytes([SEGMENTED_FORMAT_VERSION]))


def encode_record(record: RunRecord) -> bytes:
    if is_segmented(record):
        return RecordCapture(record).encode()
    return bytes([RECORD_FORMAT_VERSION]) + _encoder.encode(record)


def is_segmented_encoding(data: bytes | memoryview) -> bool:
    return data[0] == SEGMENTED_FORMAT_VERSION


def _decode_segmented_record(data: memoryview) -> RunRecord:
    rest, plan_columns, *frames = split_frames(data)
    record = _decoder.decode(rest)
    packed_plan = plan_packing.replace_columns(record.plan, *_columns_decoder.decode(plan_columns))
    record.plan = plan_packing.unpack_plan(packed_plan)
    for (name, decoder), frame in zip(_COLUMN_DECODERS.items(), frames, strict=True):
        setattr(record, name, decode_segments(frame, decoder))
    return record


def decode_record(data: bytes | memoryview) -> RunRecord:
    if is_segmented_encoding(data):
        return _decode_segmented_record(memoryview(data)[1:])
    if data[0] == 1:
        return _decode_format_1(memoryview(data)[1:])
    return _decoder.decode(remove_format_version(data, RECORD_FORMAT_VERSION, "a run record"))


def _decode_format_1(data: memoryview) -> RunRecord:
    """Format 1 also has the queue order of tasks, and does not count restores as readers."""
    header, plan, submitted_at, _base_deadline, _levels, *fields = msgspec.msgpack.decode(data)
    fields = [header, plan, submitted_at, *fields]
    field_names = RunRecord.__struct_fields__
    for assignment in fields[field_names.index("assignments")].values():
        del assignment[1]
    record = msgspec.convert(fields[: field_names.index("finished_at") + 1], RunRecord)
    offsets = unpack_indices(record.plan.input_offsets)
    input_indices = unpack_indices(record.plan.input_indices)
    for task_index in filter(record.outputs.__getitem__, record.assignments):
        for input_index in input_indices[offsets[task_index] : offsets[task_index + 1]]:
            record.pending_reader_counts[input_index] += 1
    return record
