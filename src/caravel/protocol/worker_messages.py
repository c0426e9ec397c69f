"""Messages between a worker and a shard leader."""

from caravel.protocol.client_messages import Redirect
from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.limits import RESTORE_MISMATCH_TIMEOUT_S
from caravel.protocol.structs import Message
from caravel.protocol.tasks import (
    Attachment,
    OutputReference,
    TaskFailure,
    TaskOutput,
    TaskSpec,
    Ticket,
)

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
    spec_count: int  # How many of the ready successors the worker can start at once.
    # Part of the command, so that a replay fails a run at the same entry in every release.
    mismatch_timeout_s: int = RESTORE_MISMATCH_TIMEOUT_S


class ClaimTasks(TaskCommand):
    tasks: list[tuple[int, int]]  # (task_index, epoch)
    is_isolated: bool = False  # The worker is about to run the task alone.
    is_starting: bool = False  # See `TaskSpec.must_claim_start`.


class FailAttempt(TaskCommand):
    task_index: int
    epoch: int
    failure: TaskFailure


class RestoreOutputs(TaskCommand):
    outputs: list[tuple[int, int]]  # (task_index, generation) of each unreachable output.


class Register(Message):
    """The first message on a connection. The reply is `Membership` or `Redirect`."""

    worker_id: WorkerId
    name: str
    slot_count: int
    python_version: str


class Heartbeat(Message):
    """Asks, outside the log, what the worker owns. The reply is `Ownership`."""

    run_ids: list[RunId]  # The shard's runs for which the worker has any state.
    busy_slot_count: int
    queued_task_count: int
    memory_size: int
    needs_peers: bool  # Also reply with `Membership`.
    is_draining: bool  # Offer it nothing, and leave it out of peer samples.


class AdoptOutputs(TaskCommand):
    """Make the sender the holder of outputs that it copied from a draining worker."""

    outputs: list[tuple[int, int]]  # (task_index, generation)


AnyTaskCommand = CommitTask | ClaimTasks | FailAttempt | RestoreOutputs | AdoptOutputs
WorkerToStore = AnyTaskCommand | Register | Heartbeat


class CommandResult(Message):
    """The tasks that a command made the sender's own. Those in `tickets` need a claim to run."""

    request_id: int
    specs: list[TaskSpec]
    tickets: list[Ticket]
    is_output_rejected: bool = False  # Another output is the committed one.
    are_receipts_stale: bool = False  # Upload the output again, then commit again.
    retry_delay_s: float = 0.0


class CodeBlobs(Message):
    """Functions and environments of the specs that follow. It saves the worker a blob read."""

    blobs: dict[BlobId, bytes]


class OutputsMoved(Message):
    """The current locations of outputs that the recipient reported in `RestoreOutputs`."""

    run_id: RunId
    outputs: list[OutputReference]


class OutputsConsumed(Message):
    """Every successor of these large outputs has committed, so the holder may evict them."""

    run_id: RunId
    task_indices: list[int]


class JoinInputsCommitted(Message):
    """A task that is not ready yet reads `outputs`, and the recipient has most of its input."""

    run_id: RunId
    outputs: list[OutputReference]


class HoldersSuspected(Message):
    """The shard has released these workers, which hold inputs of the specs that follow."""

    worker_ids: list[WorkerId]


class Ownership(Message):
    owned_tickets: dict[RunId, list[Ticket]]
    finished_run_ids: list[RunId]
    # For a draining worker: the outputs it holds that an uncommitted task still needs.
    needed_outputs: dict[RunId, list[OutputReference]]


class Membership(Message):
    peer_ids: list[WorkerId]  # A random sample of at most 32 other live workers.
    worker_count: int
    shards: list[list[str]]


class DrainRequest(Message):
    """Tells the worker to hand over its tasks and outputs, then exit."""


class Delegate(Message):
    """Tasks for the recipient to place. A shard leader offers unowned tasks the same way."""

    run_id: RunId
    tickets: list[Ticket]
    forward_count: int = 0  # Grows with each full worker that passes the tickets on.
    share_count: int = 0  # The whole fan-out's size per worker; 0 at its origin.
    attachments: list[Attachment] = []
    is_for_holder: bool = False  # The recipient has most of the tasks' inputs, so it queues them.
    has_large_data: bool = False  # Ranges are then cut between the inputs of two joins.
    is_pinned: bool = False  # Other workers may be unsuitable, so the recipient forwards nothing.


StoreToWorker = (
    CommandResult
    | CodeBlobs
    | OutputsMoved
    | OutputsConsumed
    | JoinInputsCommitted
    | HoldersSuspected
    | Ownership
    | Membership
    | DrainRequest
    | Delegate
    | Redirect
)
