"""Messages between a worker and its executors. A small task costs one message each way."""

import enum

import msgspec

from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.output_forms import CommittedForm, ItemReaders, Remainder
from caravel.protocol.output_parts import PartSummary
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import AttemptFailure

FRAME_HEADER_SIZE = 4
_MAX_FRAMED_INPUT_SIZE = 512
_encode_into = msgspec.msgpack.Encoder().encode_into


class FileRange(Record):
    """A page-aligned range of a spill file or, if `path` is None, of the worker's arena."""

    path: str | None
    offset: int
    size: int


DataSource = bytes | FileRange
FunctionKey = tuple[BlobId, BlobId | None]
"""`(function_blob_id, environment_blob_id)`."""


class ExecutorGreeting(Record):
    """A spawner's answer to a connection. The worker then sends the executor its descriptors."""

    pid: int  # 0 refers the worker to the client's spawner.
    exit_socket_path: str  # Its parent reports its exit code here.
    has_function: bool = False
    code_socket_path: str = ""  # If set, the client's spawner asks for a `LoadFunction` there.
    spawner_share_size: int = 0  # The memory of a client's spawner, divided by its child count.


class Leaks(enum.IntEnum):
    """What the tasks of an executor have left in it."""

    NONE = 0
    LIBRARY_THREADS = 1
    RUN_RESOURCES = 2  # The user's threads, child processes or data files. They end with the run.


class FunctionCode(Record):
    function: DataSource
    environment: DataSource | None
    evicted_key: FunctionKey | None  # The worker mirrors the cache, so it decides on eviction.
    user_key: bytes = b""  # Empty for the operator.


class LoadFunction(Message):
    """Has no reply. The function's first task brings `code` again, and reports any error."""

    function_key: FunctionKey
    code: FunctionCode  # An empty function selects only the environment.
    run_id: RunId
    requires_isolation: bool


class ExecuteTask(Message):
    function_key: FunctionKey
    code: FunctionCode | None  # None if the executor has cached the function.
    arguments: bytes
    inputs: list[DataSource | int]  # An int is the size of data that follows the frame.
    literals: list[DataSource]
    should_report_start: bool = False
    expected_digest: bytes | None = None  # Set if the task recomputes a lost output.
    run_id: RunId = ""
    requires_isolation: bool = False
    input_digests: list[bytes] = []  # They show whether an input that the task passes on changed.
    destination: FileRange | None = None  # A larger output needs `AllocateOutput`.
    random_seed: bytes = b""
    shared_input_positions: set[int] = set()  # Other tasks read these inputs too.
    literal_blob_ids: list[BlobId] = []
    task_index: int = 0
    max_remainder_size: int = 0  # These three are those of `TaskSpec`.
    remainder_base: bytes = b""
    committed_form: CommittedForm | None = None
    item_readers: ItemReaders | None = None  # That of its template.
    # Each bundle, with the selection of each of its parts. The inputs that these replace are empty.
    part_bundles: list[tuple[DataSource, list[int]]] = []
    is_speculative: bool = False
    is_exclusive: bool = False  # Its function has `max_concurrency=1`.


class ExecuteBatch(Message):
    """Tasks to run in order. Only the last one that starts is answered on the connection."""

    tasks: list[ExecuteTask]


class OutputAllocated(Message):
    destination: FileRange


class FunctionStarted(Message):
    """The function and its arguments are loaded, so the task's own time starts."""


class TaskSucceeded(Message):
    digest: bytes
    size: int
    data: bytes | None  # None if the output is in its allocation.
    started_at: float
    duration_s: float
    should_retire: bool = False
    is_graph: bool = False  # The output is a `ReturnedGraph` and its stored blobs.
    unverified_name: str = ""  # See `TaskOutput`.
    drawn_mask: int = 0  # See `TaskOutput`.
    has_globals: bool = False  # See `TaskOutput`.
    needs_checkpoint: bool = False  # The task has read data that its successors overwrite.
    format_version: int = 0  # These three are those of `TaskOutput`.
    value_digest: bytes = b""
    remainder: Remainder | None = None
    parts: PartSummary | None = None


class ExecutorChanged(Message):
    """Precedes a task's reply if one of its fields has changed."""

    leaks: Leaks
    memory_size: int  # The growth since the fork.
    lazy_module_names: list[str]  # Those since the previous message.


class AllocateOutput(Message):
    size: int


class TaskFailed(Message):
    failure: AttemptFailure
    should_retire: bool = False


class ConfirmRun(Message):
    """The task waits for `RunConfirmed`. If its worker no longer owns it, it is killed instead."""


class RunConfirmed(Message):
    """Since `ConfirmRun`, the run's shard has reported that this worker owns the task."""


class ReleaseSlot(Message):
    """The task waits for a run. It repeats this every second, and the worker decides."""

    stall_reason: str | None  # Of that run.
    pool: str  # Of that run.


ExecutorRequest = ExecuteTask | ExecuteBatch | OutputAllocated | LoadFunction | RunConfirmed
ExecutorReply = (
    FunctionStarted
    | ExecutorChanged
    | AllocateOutput
    | TaskSucceeded
    | TaskFailed
    | ConfirmRun
    | ReleaseSlot
)


def encode_frame(*messages: Message) -> bytearray:
    """Return a frame of `transport.framing` that has `messages`."""
    frame = bytearray()
    _encode_into(messages, frame, FRAME_HEADER_SIZE)
    frame[:FRAME_HEADER_SIZE] = (len(frame) - FRAME_HEADER_SIZE).to_bytes(FRAME_HEADER_SIZE)
    return frame


def encode_task(task: ExecuteTask) -> list[bytes | bytearray]:
    """Return the buffers to write. Larger inputs leave `task`, which saves a copy on each side."""
    buffers: list[bytes | bytearray] = [b""]
    sources, task.inputs = task.inputs, []
    for source in sources:
        if type(source) is bytes and len(source) > _MAX_FRAMED_INPUT_SIZE:
            buffers.append(source)
            task.inputs.append(len(source))
        else:
            task.inputs.append(source)
    buffers[0] = encode_frame(task)
    return buffers
