"""Messages between a client and a store replica."""

import enum
from typing import Literal

import msgspec

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.key_buckets import TakeKeys
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.membership import MemberChange, Membership
from caravel.protocol.pipeline_messages import PipelineOrigin, PipelineRequest
from caravel.protocol.plan import Plan
from caravel.protocol.quotas import ListQuotas, ReadQuotas, SyncQuotas, UpdateQuotas
from caravel.protocol.resources import DEFAULT_POOL, Resources
from caravel.protocol.run_data_messages import (
    FollowLogs,
    ListFailures,
    ListTaskCalls,
    ReadTasks,
    RunImports,
    WatchOutputs,
)
from caravel.protocol.shard_map import ShardMap, ShardVersion
from caravel.protocol.speeds import WorkerSpeed
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import AttemptFailure, BlobReceipt, OutputReference
from caravel.protocol.usage_messages import CountHeldSlots, ListUsage, RunUsage

CLIENT_CHANNEL = "client"

DEADLOCK_REASON = (
    "every slot is busy, and runs that tasks submitted are waiting for one; a task that waits for "
    "its own submission keeps its slot until then, so return the graph from the task instead "
    "(docs/dynamic-graphs.md)"
)
SLOT_WAIT_REASON = "its ready tasks wait for slots that other runs hold"


class RunStatus(enum.StrEnum):
    PENDING = "pending"
    RUNNING = "running"
    COMPLETED = "completed"
    FAILED = "failed"

    @property
    def is_final(self) -> bool:
        return self in (RunStatus.COMPLETED, RunStatus.FAILED)


class TaskCall(Record):
    task_index: int
    task_name: str
    arguments_text: str


class RunFailure(Record):
    task_index: int | None  # None for a cancelled run.
    task_name: str | None
    attempt_count: int
    failure: AttemptFailure
    # The ancestors with literal arguments, nearest first. Only `Run.list_failures` sets them.
    upstream_calls: list[TaskCall] = []
    is_allowed: bool = False  # The task has `allow_failure`, so its run went on.


class FailurePage(Record):
    failure_count: int
    failures: list[RunFailure] = []
    traced_indices: list[list[int]] = []  # For each failure: its task, then ancestors.
    calls: dict[int, tuple[str, bytes]] = {}  # By traced task: its name and encoded arguments.


class CallPage(Record):
    """The fields are as in `FailurePage`, for each requested task."""

    traced_indices: list[list[int]] = []
    calls: dict[int, tuple[str, bytes]] = {}


class FunctionProgress(Record):
    name: str
    task_count: int
    committed_count: int


RerunKind = Literal[
    "code",
    "global",
    "setup",
    "context",
    "argument",
    "input",
    "package",
    "release",
    "private",
    "not_durable",
    "unfinished",
    "new",
    "returned",
]
_RERUN_DESCRIPTIONS: dict[RerunKind, tuple[str, str]] = {  # With a name, and without one.
    "code": ("the code of {} changed", "its code changed"),
    "global": ("the global {} changed", "a closure variable, default or bound object changed"),
    "setup": ("", "a setup function, or a module that one imports, changed"),
    "context": ("the context changed: {}", ""),
    "argument": ("argument {} changed", ""),
    "input": ("its input from {} changed", "it takes other inputs"),
    "package": ("the package {} changed", ""),
    "release": ("", "the earlier run is from another release of Caravel or Python"),
    "private": ("", "it differs from another user's task, whose code is private"),
    "not_durable": ("", "its output was not durable; give it checkpoint=True"),
    "unfinished": ("", "it did not finish in the earlier run"),
    "new": ("", "the earlier run has no such task"),
    "returned": ("", "it is in a returned graph, and equals no task with a durable output"),
}


class RerunReason(Record):
    """The first difference between some tasks of a function and those of the reused run."""

    function: str  # Empty if the reason holds for every task.
    kind: RerunKind
    name: str  # Of what differs, if known: a global, an argument, an input's function and so on.
    task_count: int
    task_index: int  # The first of those tasks.

    def describe_difference(self) -> str:
        return _RERUN_DESCRIPTIONS[self.kind][not self.name].format(self.name)


class RunInfo(Record):
    id: RunId
    name: str | None
    user: str
    priority: int
    status: RunStatus
    task_count: int
    committed_count: int
    submitted_at: float
    finished_at: float | None
    failure: RunFailure | None
    functions: list[FunctionProgress]
    stall_reason: str | None = None  # Why an unfinished run is not moving.
    pool: str = DEFAULT_POOL
    is_shared: bool = False  # Whether every user may read the run.
    failed_count: int = 0  # Permanently failed tasks. With `finish_branches`, several can.
    reused_count: int = 0  # Committed tasks whose output is from an earlier run.
    retry_of: RunId | None = None
    is_cancelled: bool = False  # Then `status` is `failed`.
    is_redacted: bool = False  # Another user's private run, with only the fields of a listing.
    reuse_of: RunId | None = None  # The run that `submit` got as `reuse`.
    rerun_reasons: list[RerunReason] = []
    pool_slot_count: int = 0  # At the submission. It is 0 for a run from before 0.4.0.
    stored_sizes: dict[str, int] = {}  # By reason, the bytes of outputs that it has stored.
    pipeline: PipelineOrigin | None = None

    def get_code_owner(self) -> str:
        """Return the user who may read the run's code, and whom a reader of its values trusts."""
        return self.pipeline.user if self.pipeline else self.user

    def __post_init__(self) -> None:
        # Also called on decoding: the history of 0.2.1 lacks the field.
        if self.failure is not None and self.failure.failure.kind == "cancelled":
            self.is_cancelled = True


class RunningTask(Record):
    index: int
    name: str
    worker: WorkerId
    worker_name: str
    started_at: float  # By the store's clock.
    elapsed_s: float
    attempt: int = 1
    last_error: str | None = None  # See `TaskInfo`.
    suspended_s: float = 0.0  # The part of `elapsed_s` in which more urgent tasks had its slots.
    is_suspended: bool = False


class TaskInfo(Record):
    """Times are Unix times. `ready_index` and `commit_index` are positions in the shard's log."""

    index: int
    name: str
    inputs: list[int]
    worker: WorkerId | None
    attempts: int
    ready_at: float | None
    started_at: float | None
    finished_at: float | None
    committed_at: float | None
    fetch_s: float | None
    digest: str | None
    size: int | None
    ready_index: int | None
    commit_index: int | None
    loss_count: int  # Owners that were lost while they held the task.
    restore_count: int  # Recomputations of the committed output.
    parent_index: int | None = None  # The task that returned the graph with this task.
    result_index: int | None = None  # If the task returned a graph: the task with its value.
    is_reused: bool = False  # Its output is from an earlier run.
    reused_from: RunId | None = None  # That run, if known. It may have been deleted.
    cpus: int = 1
    is_stored: bool = False  # Its output was uploaded, as a large result or checkpoint.
    last_error: str | None = None  # Of its last failed attempt, shortened.
    max_concurrency: int | None = None
    first_attempt_at: float | None = None  # Set if an attempt failed.
    load_s: float | None = None  # In its executor, before `started_at`.
    executor_wait_s: float | None = None  # In its slot, before `load_s`.
    stopped_attempt_at: float | None = None  # The start of an attempt that its run's end stopped.
    pool: str | None = None  # Its own option. None for its run's pool.
    resources: Resources = ()
    has_allowed_failure: bool = False  # Its output is a `caravel.TaskFailure`.
    speculative: bool | None = None  # Its option, or else its run's.
    second_attempt_count: int = 0
    stalled_s: float = 0.0  # For which an attempt had run when a second one replaced it.
    suspended_s: float = 0.0  # Between `started_at` and `finished_at`.


class TaskLog(Record):
    task_index: int
    task_name: str
    text: str


class LogPage(Record):
    logs: list[TaskLog]  # Of ended attempts.
    running_logs: list[TaskLog]  # All that each running attempt has written so far.
    is_final: bool


class RunResult(Record):
    """`outputs`, in the order of `Plan.output_indices`, and `metadata` are set once final.

    For a failed run, `outputs` has only the committed outputs.
    """

    info: RunInfo
    outputs: list[OutputReference]
    metadata: bytes
    read_tokens: dict[int, bytes] = {}  # By task index: the caller's `ReadChunk.read_token`.
    warning_lines: list[str] = []  # See `task_warnings`.
    usage: RunUsage = msgspec.field(default_factory=RunUsage)


class WorkerInfo(Record):
    id: WorkerId
    name: str
    slot_count: int
    busy_slot_count: int
    queued_task_count: int
    memory_size: int
    is_draining: bool
    reported_at: float = 0.0  # Unix time at which the leader received the load figures.
    pool: str = DEFAULT_POOL
    memory_limit: int = 0
    local_failure_count: int = 0  # Tasks that failed here and then succeeded on another worker.
    local_failure_text: str | None = None
    lifetime: NodeLifetime = NodeLifetime()
    speed: WorkerSpeed | None = None  # Only the leader of `SPEED_SHARD_INDEX` knows it.
    resources: Resources = ()
    busy_resources: Resources = ()  # The units that running tasks hold.


class PoolInfo(Record):
    """See `Client.list_pools`."""

    name: str
    worker_count: int = 0  # Connected, and not draining.
    slot_count: int = 0
    running_count: int = 0
    ready_count: int = 0  # Tasks whose inputs are committed, and that have not started.
    resources: dict[str, int] = {}  # The sum over its workers.
    # The workers that would run at once all tasks that lack only a worker. See `pool_demand`.
    required_worker_count: float = 0.0


class PoolWorker(Record):
    id: WorkerId
    is_idle: bool  # It owns no task of the shard.
    is_draining: bool
    lifetime: NodeLifetime


class PoolReport(Record):
    """One shard's view of a pool."""

    info: PoolInfo
    workers: list[PoolWorker]
    has_lease: bool  # No other autoscaler of the pool has asked this leader recently.
    leader_age_s: float


class WorkerDisconnect(Record):
    id: WorkerId
    name: str
    started_at: float  # Of its `NodeLifetime`.
    disconnected_at: float
    was_draining: bool
    was_silent: bool  # The leader closed the connection.

    def describe_cause(self) -> str:
        return "stopped answering" if self.was_silent else "its connection closed"


class ReplicaStatus(Record):
    shard_index: int
    replica_index: int
    is_leader: bool
    leader_index: int | None
    is_verified: bool  # A health check found every committed entry and blob on this replica.
    term: int
    applied_index: int
    stall_reason: str | None
    shards: list[list[str]]
    worker_count: int
    active_run_count: int
    outstanding_task_count: int
    committed_task_count: int  # Since the shard was created.
    is_disk_full: bool = False  # As the leader, the replica would refuse new runs.
    is_log_verified: bool = False  # The replica counts toward a quorum.
    health_problem: str | None = None
    lost_blob_count: int = 0  # Referenced, and on no replica.
    membership: Membership = Membership(())  # The one that the replica has applied.
    lifetime: NodeLifetime = NodeLifetime()
    shard_versions: list[ShardVersion] = []  # Of `shards`.
    bucket_conflict: str | None = None  # Why the replica deletes no blob from the bucket.
    current_time: float = 0.0  # By the clock that, on a leader, gives runs their times.

    def get_shard_map(self) -> ShardMap:
        return ShardMap(self.shards, self.shard_versions)


class UserInfo(Record):
    name: str
    role: str
    credential_id: str
    is_revoked: bool


def build_wildcard_id(user_name: str) -> str:
    """A revocation of this ID covers the user's credentials of which a shard has no record."""
    return f"*{user_name}"


class SubmitRun(Message):
    """Returns a run ID: `run_id`, or that of the user's earlier run with `idempotency_key`."""

    run_id: RunId
    plan: Plan
    receipts: list[BlobReceipt]  # Each covers all of `plan.stored_blob_ids`.
    name: str | None
    priority: int
    idempotency_key: str | None
    python_version: str
    user: str | None = None  # Only an admin may submit for another user.
    finish_branches: bool = False  # After a failure, run every task that does not depend on it.
    pool: str = DEFAULT_POOL
    client_id: bytes = b""  # Random, and the same for all runs of one `Client`.
    package_versions: str = ""  # The client's, of the packages that the tasks use.
    is_shared: bool = False
    graph_fingerprint: bytes = b""  # Must equal that of the first run with `idempotency_key`.
    parent_run_id: RunId | None = None  # Set if a task submits the run.
    imports: RunImports | None = None
    reuse_of: RunId | None = None
    rerun_reasons: list[RerunReason] = []
    # Required of the role "user": that of each of `plan.stored_blob_ids`, from its upload.
    read_tokens: list[bytes] = []
    requirements: tuple[str, ...] = ()


class RetryRun(Message):
    """Returns `new_run_id`, which is on the same shard as `run_id`."""

    run_id: RunId
    new_run_id: RunId
    idempotency_key: str | None = None


class FindKeyedRun(Message):
    """Returns the ID and the fingerprint of the user's run with `idempotency_key`, or None."""

    idempotency_key: str
    user: str | None = None  # As in `SubmitRun`.


class ReserveKey(Message):
    """Records on its owner the key of a retry that a shard is about to save. Returns None."""

    user: str
    idempotency_key: str
    run_id: RunId
    fingerprint: bytes


class WithdrawRun(Message):
    """Returns whether `run_id` is saved. If it is not, no submission in transit can save it."""

    run_id: RunId


class WatchRun(Message):
    """Returns `RunResult` when the run is final or after `timeout_s`, which may be 0."""

    run_id: RunId
    timeout_s: float
    include_outputs: bool


class ListRuns(Message):
    """Returns one page of `list[RunInfo]`, newest first. See `protocol.pages`."""

    limit: int
    user: str | None = None
    status: RunStatus | None = None
    name_prefix: str | None = None
    submitted_before: float | None = None
    before_run_id: RunId = ""  # Runs with a lower ID also match at exactly `submitted_before`.
    search: str = ""  # A substring of the name or the user, or a prefix of the ID, in any case.
    retry_of: RunId | None = None


class ListTasks(Message):
    """Returns `list[TaskInfo]` for the task indices `start` to `stop`, exclusive."""

    run_id: RunId
    start: int
    stop: int


class ListRunningTasks(Message):
    """Returns `list[RunningTask]`, longest-running first."""

    run_id: RunId


class GetLogs(Message):
    """Returns one page of `list[TaskLog]`, without the first `start`. See `protocol.pages`."""

    run_id: RunId
    start: int = 0


class CancelRun(Message):
    """Returns None. A final run keeps its status."""

    run_id: RunId


class DeleteRun(Message):
    """Returns None, also for a run that is already deleted. The run must be final."""

    run_id: RunId


class ListWorkers(Message):
    """Returns `list[WorkerInfo]`."""


class ListPools(Message):
    """Returns `list[PoolInfo]`, whose task counts are those of this shard."""


class ReportPool(Message):
    """Returns `PoolReport`, and takes or renews the pool's lease for `autoscaler_id`."""

    pool: str
    autoscaler_id: str


class ListWorkerDisconnects(Message):
    """Returns `list[WorkerDisconnect]`: the latest of the current leader, oldest first."""


class DrainWorker(Message):
    """Returns the ID of the worker with the name, address or ID `worker`."""

    worker: str


class GetReplicaStatus(Message):
    """Returns `ReplicaStatus`. Any replica answers."""

    checks_health: bool = False  # Sets `is_verified`, and takes up to a second.


class PingLeader(Message):
    """Returns the number of the shard's outstanding tasks. Only the leader answers."""


class TransferLeadership(Message):
    """Starts a leadership transfer and returns None without waiting for it."""

    replica_index: int


class ChangeMember(Message):
    """Returns `ReplicaStatus` at once. Any replica answers, so that a stalled shard can resume."""

    shard_index: int
    change: MemberChange


class SetShardAddresses(Message):
    """Adds a shard to the shard map or replaces older addresses of it. Returns None."""

    shard_index: int
    addresses: list[str]
    # The default, for entries of 0.4.0 and earlier, is newer only than a founding cluster file.
    version: ShardVersion = (0, 1)
    is_addition: bool = False  # If the log already has this shard, its addresses stay.


class PutUser(Message):
    """Records or revokes a credential. Returns None."""

    user: UserInfo


class ListUsers(Message):
    """Returns `list[UserInfo]`."""


RequestBody = (
    SubmitRun
    | RetryRun
    | FindKeyedRun
    | ReserveKey
    | TakeKeys
    | WithdrawRun
    | WatchRun
    | ListRuns
    | ListTasks
    | ListRunningTasks
    | GetLogs
    | FollowLogs
    | ListFailures
    | ReadTasks
    | WatchOutputs
    | CancelRun
    | DeleteRun
    | ListWorkers
    | ListPools
    | ReportPool
    | ListWorkerDisconnects
    | DrainWorker
    | GetReplicaStatus
    | PingLeader
    | TransferLeadership
    | ChangeMember
    | SetShardAddresses
    | PutUser
    | ListUsers
    | UpdateQuotas
    | ReadQuotas
    | SyncQuotas
    | ListQuotas
    | ListUsage
    | CountHeldSlots
    | ListTaskCalls
    | PipelineRequest
)


class Request(Message):
    request_id: int
    body: RequestBody


class Reply(Message):
    request_id: int
    value: msgspec.Raw


class ErrorReply(Message):
    request_id: int
    type_name: str  # A class in `caravel.protocol.errors`.
    message: str
    retry_after_s: float | None = None


class Redirect(Message):
    """Unanswered requests go to `leader_address`. On a standby connection, that is the sender."""

    leader_address: str | None


class MembershipVersion(Message):
    """A leader sends this before any other answer on a connection, and after each change."""

    version: int


StoreToClient = Reply | ErrorReply | Redirect | MembershipVersion | ShardMap
