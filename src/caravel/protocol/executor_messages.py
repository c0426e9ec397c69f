"""Messages between a worker and its executors. A small task costs one message each way."""

from caravel.protocol.identifiers import BlobId
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import TaskFailure


class FileRange(Record):
    """A page-aligned range of a spill file or, if `path` is None, of the worker's arena."""

    path: str | None
    offset: int
    size: int


DataSource = bytes | FileRange
FunctionKey = tuple[BlobId, BlobId | None]
"""`(function_blob_id, environment_blob_id)`."""


class ExecutorGreeting(Record):
    """The first message of a new executor."""

    pid: int
    exit_socket_path: str  # Its parent reports its exit code here.


class ExecutorSettings(Record):
    """The reply to the greeting. It carries the arena, log and liveness descriptors."""

    memory_share: int  # The worker's memory limit divided by its slots.


class FunctionCode(Record):
    function: DataSource
    environment: DataSource | None
    should_clear_cache: bool  # The worker mirrors the function cache, so it decides on eviction.


class AddInputs(Message):
    """Leading inputs of the next task, which has too many for one message."""

    inputs: list[DataSource]


class ExecuteTask(Message):
    function_key: FunctionKey
    code: FunctionCode | None  # None if the executor has cached the function.
    arguments: bytes
    inputs: list[DataSource]  # The outputs of other tasks, then the literals.
    literal_count: int
    should_report_start: bool = False
    expected_digest: bytes | None = None  # Set if the task recomputes a lost output.


class OutputAllocated(Message):
    destination: FileRange


class FunctionStarted(Message):
    """The function and its arguments are loaded, so the task's timeout starts."""


class AllocateOutput(Message):
    size: int


class TaskSucceeded(Message):
    digest: bytes
    size: int
    data: bytes | None  # None if the output is in its allocation.
    started_at: float
    duration_s: float
    should_retire: bool = False


class TaskFailed(Message):
    failure: TaskFailure
    should_retire: bool = False


ExecutorRequest = AddInputs | ExecuteTask | OutputAllocated
ExecutorReply = FunctionStarted | AllocateOutput | TaskSucceeded | TaskFailed
