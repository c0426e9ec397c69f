"""The format of a shard's log entries."""

import msgspec

from caravel.protocol.blob_pins import PinId
from caravel.protocol.client_messages import (
    DeleteRun,
    PutUser,
    ReserveKey,
    SetShardAddresses,
    TaskLog,
    WithdrawRun,
)
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.key_buckets import KeyRow
from caravel.protocol.pipeline_messages import DeletePipeline
from caravel.protocol.plan import Plan
from caravel.protocol.quotas import UpdateQuotas
from caravel.protocol.resources import Resources
from caravel.protocol.run_data_messages import RunImports
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.versions import remove_format_version
from caravel.protocol.worker_messages import AnyTaskCommand
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.pipelines.commands import AdvanceSchedule, PutPipeline
from caravel.store.runs.deferred_tasks import AdvanceRun
from caravel.store.runs.record import RunHeader
from caravel.store.runs.restore_plans import PlanRestores
from caravel.store.runs.rules import CURRENT_RULES, VERSION_1_RULES, ApplyRules

BATCH_FORMAT_VERSION = 2


class AddRun(Message):
    header: RunHeader
    plan: Plan
    slot_count: int  # Of the workers that were connected to the leader.
    receipts: list[BlobReceipt]
    idempotency_key: str | None
    graph_fingerprint: bytes = b""
    imports: RunImports | None = None
    copy_receipts: dict[BlobId, list[BlobReceipt]] = {}  # Of the imports from other shards.
    schedule_step: AdvanceSchedule | None = None  # The run is saved only if its time was due.


class AddRetry(Message):
    header: RunHeader
    # The failed run's record, from `encode_retry_archive`. When this entry is replayed, the
    # history file may already hold a later deletion of that run.
    archive: bytes
    slot_count: int
    idempotency_key: str | None = None
    graph_fingerprint: bytes = b""


class CancelActiveRun(Message):
    run_id: RunId
    user: str
    # What the attempts that the cancellation stops have written and used so far.
    logs: list[TaskLog] = []
    slot_s: float = 0.0  # Only before version 5 of the transitions, which has `attempts`.
    attempts: list[Attempt] = []


class AddPin(Message):
    """Keeps a blob for a run of another shard, if `receipts` are current."""

    pin_id: PinId
    receipts: list[BlobReceipt]


class OperationPart(Message):
    """A part of an encoded operation that is too large for one entry. `JoinParts` follows the last.

    Only earlier releases log these. No other command comes between them, unless a change of
    leader has cut them off.
    """

    data: bytes
    is_first: bool


class JoinParts(Message):
    """Applies the operation of the preceding `OperationPart` commands."""


class FenceKeys(Message):
    """The source refuses new idempotency keys of the buckets that move to the target."""

    source_index: int
    target_index: int


class AddKeys(Message):
    """Keys of those buckets. With the last ones, the target becomes their owner."""

    source_index: int
    target_index: int
    rows: list[KeyRow]
    is_last: bool


class StageRun(Message):
    """A part of a large `AddRun` or `AddRetry`. See `staged_runs`."""

    run_id: RunId
    data: bytes
    is_first: bool
    is_last: bool


class AddStagedRun(Message):
    run_id: RunId


class DiscardStagedRun(Message):
    run_id: RunId


ClientOperation = (
    AddRun
    | AddRetry
    | CancelActiveRun
    | DeleteRun
    | SetShardAddresses
    | PutUser
    | UpdateQuotas
    | WithdrawRun
    | JoinParts
    | StageRun
    | AddStagedRun
    | DiscardStagedRun
    | ReserveKey
    | AddPin
    | PutPipeline
    | DeletePipeline
    | AdvanceSchedule
    | FenceKeys
    | AddKeys
)
Outcome = RunId | CaravelError | None


class ClientCommand(Message):
    request_id: int  # Meaningful only to the leader that proposed the command.
    operation: ClientOperation


class ReleaseWorker(Message):
    worker_id: WorkerId
    has_exited: bool = False  # The worker closed its connection. A silent one may yet return.
    # Earlier owners of its tasks that were released, and are connected to the leader again.
    returned_ids: list[WorkerId] = []


class AbandonDeclinedTask(Message):
    """Every worker that could run the task has declined it."""

    run_id: RunId
    task_index: int
    epoch: int


class AddWorkerCapacity(Message):
    """A worker has connected whose capacity no earlier worker of its pool had."""

    pool: str
    slot_count: int
    memory_limit: int
    resources: Resources = ()


class DisownTasks(Message):
    """No connected worker meets the need of these tasks, so they wait without an owner."""

    run_id: RunId
    tasks: list[tuple[int, int]]  # (task_index, epoch)


class ReleaseConsumedOutputs(Message):
    """The disks are filling, so the run drops its stored intermediates that no task has to read."""

    run_id: RunId


class RemovePins(Message):
    """The shard of their runs has reported these pins as obsolete."""

    pin_ids: list[PinId]


ShardCommand = (
    ClientCommand
    | ReleaseWorker
    | AbandonDeclinedTask
    | PlanRestores
    | AdvanceRun
    | CollectBlobs
    | OperationPart
    | AddWorkerCapacity
    | ReleaseConsumedOutputs
    | RemovePins
    | DisownTasks
)
Command = AnyTaskCommand | ShardCommand


class Batch(Record):
    proposed_at: float  # The leader's Unix time, which every replica uses as the current time.
    commands: list[Command]
    rules: ApplyRules = CURRENT_RULES


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(Batch)
_operation_decoder: msgspec.msgpack.Decoder[AddRun | AddRetry]
_operation_decoder = msgspec.msgpack.Decoder(AddRun | AddRetry)


def decode_joined_operation(parts: list[bytes]) -> AddRun | AddRetry:
    return _operation_decoder.decode(b"".join(parts))


def encode_batch(batch: Batch) -> bytes:
    return bytes([BATCH_FORMAT_VERSION]) + _encoder.encode(batch)


def decode_batch(payload: bytes) -> Batch:
    if payload[0] == 1:
        return _decode_format_1(memoryview(payload)[1:])
    return _decoder.decode(remove_format_version(payload, BATCH_FORMAT_VERSION, "a log entry"))


def _decode_format_1(data: memoryview) -> Batch:
    proposed_at, commands = msgspec.msgpack.decode(data)
    # A task command is [tag, worker_id, request_id, run_id, ...].
    for command in commands:
        if command[0] == "ClaimTasks":
            command[4] = [(task_index, epoch) for _, task_index, epoch in command[4]]
        elif command[0] == "CommitTask":
            output, is_restore, spec_count, *mismatch_timeout_s = command[5:]
            command[5:] = None, output, is_restore, spec_count, *(mismatch_timeout_s or [0])
    return Batch(proposed_at, msgspec.convert(commands, list[Command]), VERSION_1_RULES)
