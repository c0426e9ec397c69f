"""The stored state of one run. Snapshots and the history hold it as it is."""

import operator

import msgspec

from caravel.protocol.client_messages import RunFailure, RunStatus, TaskLog
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.plan import Plan, unpack_indices
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.structs import Record
from caravel.protocol.tasks import OutputReference
from caravel.protocol.versions import remove_format_version

RECORD_FORMAT_VERSION = 1


class RunHeader(Record):
    run_id: RunId
    name: str | None
    user: str
    priority: int
    finish_branches: bool = False
    pool: str = DEFAULT_POOL
    is_shared: bool = False


class Assignment(Record):
    """The ownership record of a task that is ready, or whose output is being restored."""

    owner: WorkerId | None
    deadline: float
    claim_request_id: int = -1  # Identifies a repeat of the claim that set `owner`.
    is_isolated: bool = False
    waiters: list[WorkerId] | None = None  # Workers that reported the output as unreachable.


class Commit(Record):
    worker_id: WorkerId
    log_index: int
    committed_at: float
    started_at: float
    duration_s: float
    fetch_s: float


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


class RunRecord(Record):
    """The lists from `levels` to `commits` have one item per task."""

    header: RunHeader
    plan: Plan
    submitted_at: float
    base_deadline: float
    levels: list[int]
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
    task_cost_s: float = 0.0  # Scales the part of each deadline that the remaining tasks add.


def create_record(header: RunHeader, plan: Plan, now: float) -> RunRecord:
    template_task_counts = [0] * len(plan.templates)
    for template_index in unpack_indices(plan.template_indices):
        template_task_counts[template_index] += 1
    return RunRecord(
        header,
        plan,
        submitted_at=now,
        base_deadline=0.0,
        levels=[],
        pending_input_counts=_compute_lengths(plan.input_offsets),
        pending_reader_counts=_compute_lengths(plan.successor_offsets),
        epochs=[0] * plan.task_count,
        ready_indices=[None] * plan.task_count,
        outputs=[None] * plan.task_count,
        commits=[None] * plan.task_count,
        template_task_counts=template_task_counts,
        template_commit_counts=[0] * len(plan.templates),
        pending_output_count=len(unpack_indices(plan.output_indices)),
    )


def _compute_lengths(packed_offsets: bytes) -> list[int]:
    offsets = unpack_indices(packed_offsets)
    return list(map(operator.sub, offsets[1:], offsets))


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(RunRecord)


def encode_record(record: RunRecord) -> bytes:
    return bytes([RECORD_FORMAT_VERSION]) + _encoder.encode(record)


def decode_record(data: bytes) -> RunRecord:
    return _decoder.decode(remove_format_version(data, RECORD_FORMAT_VERSION, "a run record"))
