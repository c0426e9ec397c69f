"""Messages between a worker and a shard leader."""

from caravel.protocol.blob_pins import CheckedPinId
from caravel.protocol.client_messages import MembershipVersion, Redirect
from caravel.protocol.content_messages import ContentLocation, ContentRead, LocateContent
from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.late_attempt_messages import LateAttempts, StopAttempt
from caravel.protocol.late_fetch_messages import FetchAlternatives, LateFetch
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.limits import RESTORE_MISMATCH_TIMEOUT_S
from caravel.protocol.placement import Backlog, Load, RunSummary, TaskHandle, TaskProfile
from caravel.protocol.quotas import SlotDemand, SlotGrant
from caravel.protocol.recovery_messages import ListOutputs, StoredOutputs, UpdateLineageCopies
from caravel.protocol.resources import DEFAULT_POOL, Need, Resources
from caravel.protocol.shard_map import ShardMap
from caravel.protocol.speeds import ProbeLink, SpeedReport, SpeedVerdict
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import (
    AttemptFailure,
    BlobReceipt,
    OutputReference,
    TaskOutput,
    TaskSpec,
)
from caravel.protocol.usage_messages import Attempt

WORKER_CHANNEL = "worker"


class TaskCommand(Message):
    """A logged command. Its sender repeats it until a `CommandResult` has its `request_id`."""

    worker_id: WorkerId
    request_id: int
    run_id: RunId


class CommitTask(TaskCommand):
    """Commit a first execution or, with `is_restore`, a re-execution."""

    task_index: int
    epoch: int | None  # At which the execution started. None, as in format 1, matches any epoch.
    output: TaskOutput
    is_restore: bool
    spec_count: int  # How many of the ready successors the worker needs specs for.
    # Part of the command, so that a replay fails a run at the same entry in every release.
    mismatch_timeout_s: int = RESTORE_MISMATCH_TIMEOUT_S


class ClaimTasks(TaskCommand):
    tasks: list[tuple[int, int]]  # (task_index, epoch)
    is_isolated: bool = False  # The worker is about to run the task alone.
    is_starting: bool = False  # See `TaskSpec.must_claim_start`.


class FailAttempt(TaskCommand):
    task_index: int
    epoch: int
    failure: AttemptFailure
    running_attempts: list[Attempt] = []  # Of other tasks. The leader sets it if the run may end.


class StartSecondAttempt(TaskCommand):
    """The leader logs it for `worker_id`, after a `LateAttempts` of `first_worker_id`."""

    task_index: int
    epoch: int  # Of the first attempt.
    first_worker_id: WorkerId
    elapsed_s: float
    limit_s: float  # See `FirstAttempt`.
    budget_s: float  # For `RunRecord.second_attempt_slot_s`.


class KeepAttempt(TaskCommand):
    """Make an attempt of `worker_id` the task's only one, unless it has been replaced."""

    task_index: int
    epoch: int
    is_confirmation: bool = False  # It is about to write a file, so it gets no second attempt.


class RestoreOutputs(TaskCommand):
    outputs: list[tuple[int, int]]  # (task_index, generation) of each unreachable output.


class LockPackages(TaskCommand):
    """Make a resolution the run's lock, unless the run has one."""

    task_index: int
    resolved_versions: str


class Register(Message):
    """The first message on a connection. The reply is `Membership` or `Redirect`."""

    worker_id: WorkerId
    name: str
    slot_count: int
    python_version: str
    memory_limit: int = 0
    pool: str = DEFAULT_POOL
    package_versions: str = ""  # Of all installed distributions.
    lifetime: NodeLifetime = NodeLifetime()
    resources: Resources = ()
    installs_packages: bool = False


class Heartbeat(Message):
    """Asks, outside the log, what the worker owns. The reply is `Ownership`."""

    run_ids: list[RunId]  # Some of the shard's runs for which the worker has any state.
    busy_slot_count: int
    queued_task_count: int
    memory_size: int
    is_draining: bool = False  # Offer it nothing, and leave it out of samples.
    is_complete: bool = False  # `run_ids` has all those runs, and the reply lists every handle.
    audited_run_ids: list[RunId] = []  # The reply lists the handles of these runs.
    deferred_run_ids: list[RunId] = []  # The reply has a `MemoryNeed` for these runs.
    # (run_id, template_index, seconds so far) of the tasks that have run for long.
    running_times: list[tuple[RunId, int, float]] = []
    is_starved: bool = False  # Its event loop has just run a timer late.
    # The outputs that count against its budget. `OutputsConsumed` answers those that need not.
    held_outputs: dict[RunId, list[int]] = {}
    # The tasks that wait for `RunConfirmed`. See `RunOwnership`.
    checked_tasks: dict[RunId, list[int]] = {}
    requested_upload_size: int = 0  # The `upload_allowance` that waiting outputs need.
    running_task_count: int = 0  # Of this shard's runs.
    busy_resources: Resources = ()
    installing_run_ids: list[RunId] = []  # Their tasks wait for an environment.
    idle_factor: int = 1  # While idle, it sends the next one this many times later than usual.


class Delegation(Record):
    worker_id: WorkerId
    tasks: list[tuple[int, int]]  # (task_index, epoch)
    backlog: Backlog  # What the tasks add to that worker's load.
    group_indices: list[int] = []  # The groups whose home it becomes.
    input_size: int = 0  # The bytes that it will fetch for the tasks.


class InputCopy(Record):
    task_index: int
    digest: bytes
    data: bytes


class Delegate(Message):
    """The sender's placement decisions. The leader logs a claim on behalf of each recipient.

    The tasks of an unavailable recipient return to the sender in an `Offer`.
    """

    run_id: RunId
    delegations: list[Delegation]
    is_pinned: bool = False  # See `Offer`.
    input_copies: list[InputCopy] = []  # Small outputs of the sender that every recipient reads.


class RequestOffer(Message):
    """Asks for an `Offer` of tasks that the sender owns but does not hold."""

    run_id: RunId
    tasks: list[tuple[int, int]]  # (task_index, epoch)


class LateStart(Message):
    """Tasks of this template have waited long for an executor. `PreparedPeers` may follow."""

    run_id: RunId
    template_index: int


class RequestResourcePeers(Message):
    """Tasks of this template wait for the sender's resources. `ResourcePeers` may follow."""

    run_id: RunId
    template_index: int


class CollectInputs(Message):
    """The answer to `JoinOpened`: `collector` is the join's home, and will fetch `size` bytes."""

    run_id: RunId
    task_index: int
    collector: WorkerId
    size: int


class HandOver(Message):
    """Asks `recipient` to copy and adopt outputs: its own, or a draining or lost worker's."""

    run_id: RunId
    recipient: WorkerId
    outputs: list[OutputReference]


class AdoptOutputs(TaskCommand):
    """Make the sender the holder of outputs that it has copies of. That cancels their restores."""

    outputs: list[tuple[int, int]]  # (task_index, generation)


class SaveOutputs(Message):
    """Asks the holder of committed outputs to upload them. It answers each with `FinishSave`."""

    run_id: RunId
    outputs: list[OutputReference]
    total_count: int  # Of the run's outputs that are being saved, on all workers.


class FinishSave(TaskCommand):
    task_index: int
    output: TaskOutput | None  # It has the upload's receipts. None if the output was not uploaded.


class RunningTasks(Message):
    """The reply to `ReadRunningTasks`."""

    request_id: int
    elapsed_times: list[tuple[int, int, float]]  # (task_index, epoch, seconds so far)
    logs: list[tuple[int, int, str]]  # (task_index, epoch, text)
    suspensions: dict[int, tuple[float, bool]] = {}  # By task index: seconds, and if it is now.


class RequestPin(Message):
    """Asks the shard to keep an uploaded blob for a run of another. The reply is `PinResult`."""

    request_id: int
    pin_id: CheckedPinId
    receipts: list[BlobReceipt]


AnyTaskCommand = (
    CommitTask
    | ClaimTasks
    | FailAttempt
    | RestoreOutputs
    | AdoptOutputs
    | LockPackages
    | FinishSave
    | StartSecondAttempt
    | KeepAttempt
)
UnloggedMessage = (
    RunningTasks
    | StoredOutputs
    | Register
    | Heartbeat
    | Load
    | Delegate
    | SpeedReport
    | RequestOffer
    | LateStart
    | LateFetch
    | LateAttempts
    | RequestResourcePeers
    | CollectInputs
    | HandOver
    | RequestPin
    | LocateContent
    | ContentRead
    | SlotDemand
)
WorkerToStore = AnyTaskCommand | UnloggedMessage


class CommandResult(Message):
    """The tasks that a command made a worker's own. The leader sends `handles` as an `Offer`."""

    request_id: int  # Negative for the claim of a delegation.
    specs: list[TaskSpec]
    handles: list[TaskHandle]
    is_output_rejected: bool = False  # Another output is the committed one.
    # Upload the output again, or for the first time if it has a remainder. Then commit again.
    are_receipts_stale: bool = False
    run_id: RunId = ""
    committed_index: int | None = None  # Set by the first commit of that task.
    summary: RunSummary | None = None  # Set with `specs`, unless the run has finished.
    loads: list[Load] = []
    is_pinned: bool = False  # See `Offer`.
    restored_index: int | None = None  # Set by the accepted commit of its restore.
    # The answer to `LockPackages`: the run's `package_versions` and `package_lock`.
    locked_packages: tuple[str, str] | None = None
    is_confirmed: bool = False  # The answer to `KeepAttempt.is_confirmation`.


class PinResult(Message):
    request_id: int
    is_pinned: bool


class PeerLoads(Message):
    """Workers that would start a waiting task of the recipient with their next free slot."""

    loads: list[Load]


class PreparedPeers(Message):
    """Workers that have had tasks with the function of a `LateStart`, and so can load it soon."""

    run_id: RunId
    template_index: int
    loads: list[Load]


class ResourcePeers(Message):
    """The projected loads of workers that could start those tasks sooner."""

    run_id: RunId
    template_index: int
    loads: list[Load]


class CodeBlobs(Message):
    """Functions and environments of the specs that follow. It saves the worker a blob read."""

    blobs: dict[BlobId, bytes]


class InputCopies(Message):
    """Inputs of the specs that follow. It saves the worker a connection and a fetch."""

    run_id: RunId
    copies: list[InputCopy]


class OutputsMoved(Message):
    """The current locations of outputs that the recipient reported in `RestoreOutputs`."""

    run_id: RunId
    outputs: list[OutputReference]


class OutputsConsumed(Message):
    """Every successor of these large outputs has committed, so the holder may evict them."""

    run_id: RunId
    task_indices: list[int]


class JoinInputsCommitted(Message):
    """Waiting joins whose home is the recipient, such as `join_index`, read `outputs`.

    With neither `outputs` nor `expected_size`, that join no longer reserves memory.
    """

    summary: RunSummary
    join_index: int
    outputs: list[OutputReference]
    expected_size: int = 0  # Of that join's uncommitted inputs on other workers.


class JoinOpened(Message):
    """The recipient has committed an input of a join without a home, and chooses its collector."""

    summary: RunSummary
    task_index: int
    profile: TaskProfile  # Its inputs are the expected ones.
    loads: list[Load]
    input_count: int
    recent_collectors: list[WorkerId]  # Of wide joins.


class HoldersSuspected(Message):
    """The shard has released these workers, which hold inputs of the specs that follow."""

    worker_ids: list[WorkerId]
    are_unreachable: bool = False  # A reader has timed out too, so no other needs to.


class MemoryNeed(Record):
    frontier_index: (
        int  # The first unfinished task in depth-first order. It never waits for memory.
    )
    required_size: int  # The peak size of the outputs of a sequential execution, per worker.


class RunOwnership(Record):
    summary: RunSummary
    task_count: int
    delegated_count: int  # Of those tasks, the ones whose delegation has no result yet.
    handles: list[TaskHandle] | None = None
    memory_need: MemoryNeed | None = None
    # Whether the worker owns each of the heartbeat's `checked_tasks`. None before protocol 5.
    is_owner_by_index: dict[int, bool] | None = None


class Ownership(Message):
    runs: list[RunOwnership]
    finished_run_ids: list[RunId]
    # For a draining worker: the outputs it holds that an uncommitted task still needs.
    needed_outputs: dict[RunId, list[OutputReference]]
    loads: list[Load] = []
    has_peers: bool = True  # Another worker could take its tasks and outputs.
    # The bytes of unverified outputs that the worker may store until the next reply.
    upload_allowance: int = 0
    max_upload_request_size: int = 0  # A larger `requested_upload_size` would be refused.
    worker_count: int = 0  # Of its pool and Python version, and with its rarest resource.


class RequestHeartbeat(Message):
    """Another worker of this host is silent, and the leader avoids this one until it answers."""


class Membership(Message):
    """Confirms `Register`. The leader has sent its `ShardMap` before it."""


class ReadRunningTasks(Message):
    """Asks which tasks of a run are executing, and optionally what they have written so far."""

    request_id: int
    run_id: RunId
    includes_logs: bool


class DrainRequest(Message):
    """Tells the worker to hand over its tasks and outputs, then exit."""


class Offer(Message):
    """Tasks for the recipient to place: its own, or unowned ones."""

    summary: RunSummary
    handles: list[TaskHandle]
    profiles: list[TaskProfile]
    loads: list[Load]
    is_pinned: bool = (
        False  # Other workers may be unsuitable, so the tasks stay with the recipient.
    )
    # Set in a run with `task(pool=)` or `resources`. All its tasks have this need.
    need: Need | None = None


StoreToWorker = (
    CommandResult
    | CodeBlobs
    | InputCopies
    | PinResult
    | ContentLocation
    | PeerLoads
    | PreparedPeers
    | FetchAlternatives
    | StopAttempt
    | ResourcePeers
    | OutputsMoved
    | OutputsConsumed
    | JoinInputsCommitted
    | HoldersSuspected
    | ListOutputs
    | SaveOutputs
    | UpdateLineageCopies
    | Ownership
    | Membership
    | DrainRequest
    | RequestHeartbeat
    | ReadRunningTasks
    | Offer
    | HandOver
    | JoinOpened
    | SpeedVerdict
    | ProbeLink
    | SlotGrant
    | Redirect
    | MembershipVersion
    | ShardMap
)
