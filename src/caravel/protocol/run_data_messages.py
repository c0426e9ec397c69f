"""The requests with which a client reads a run's tasks, failures, outputs and logs in pages."""

from collections.abc import Iterable

from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.output_forms import Remainder
from caravel.protocol.plan import TaskTemplate, WorkerSelector
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import OutputReference


class ImportedOutput(Record):
    """An output of the run `run_id` that another run commits as its own, without an execution."""

    run_id: RunId
    reference: OutputReference  # If it is not durable, a reader restores it and checks its digest.
    read_token: bytes = b""
    producer_id: WorkerId = ""
    duration_s: float = 0.0
    # Of the task that computed it. Of another user's task, only the position at its end.
    random_seed: bytes = b""
    drawn_mask: int = 0  # See `TaskOutput`.
    is_temporary: bool = False  # The completion of `run_id` would have released its blob.
    # True if a filling store would have released it. See `RunRecord.temporary_indices`.
    is_optional: bool | None = False
    remainder: Remainder | None = None  # Only for the run's owner and admins.
    remainder_base: bytes = b""


ReuseTable = dict[bytes, list[ImportedOutput]]
"""By `compute_signature`, the outputs of the tasks with that signature, in task order."""


class RunImports(Record):
    """What a new run takes from earlier runs. The first two fields are by task index."""

    referenced_outputs: dict[int, ImportedOutput] = {}  # From `Run.get_output`.
    reused_outputs: dict[int, ImportedOutput] = {}
    reuse_table: ReuseTable = {}  # For the graphs that the tasks `reusing_indices` may return.
    reusing_indices: list[int] = []
    matched_indices: list[int] = []  # The tasks that equal one of the reused run.
    package_versions: str = ""  # Of the reused run.
    is_required: bool = False  # The leader refuses the run if it cannot take `reused_outputs`.
    package_requirements: tuple[str, ...] = ()  # These two are those of the reused run.
    package_lock: str = ""
    # Its versions and lock for each selector. The fields above stand for any other selector.
    selector_packages: list[tuple[WorkerSelector, str, str]] = []

    def list_outputs(self) -> list[ImportedOutput]:
        candidates = (output for outputs in self.reuse_table.values() for output in outputs)
        return [*self.referenced_outputs.values(), *self.reused_outputs.values(), *candidates]


class TaskDefinition(Record):
    index: int
    template_index: int
    input_indices: list[int]
    arguments: bytes  # For anyone but the run's owner and admins, their content blob ID.
    literal_blob_ids: list[BlobId]
    output: ImportedOutput | None  # If the task returned a graph, the result of that graph.
    parent_index: int | None  # The task that returned the graph of which it is a part.
    random_seed: bytes = b""  # Only for the run's owner and admins.
    is_tainted: bool = False  # `output` is an allowed failure, or derives from one.


class TaskDefinitions(Record):
    """The blobs and tokens are those that `tasks` use. Only the owner and admins receive any."""

    tasks: list[TaskDefinition] = []
    templates: dict[int, TaskTemplate] = {}
    inline_blobs: dict[BlobId, bytes] = {}
    read_tokens: dict[BlobId, bytes] = {}
    seed_block_index: int = 0  # The least `Plan.seed_block_index` of a run that reuses `tasks`.


class ReadTasks(Message):
    """Returns `TaskDefinitions` for a prefix of `task_indices`."""

    run_id: RunId
    task_indices: list[int]


class ListTaskCalls(Message):
    """Returns `CallPage`. It is empty for a reader who may not read the run's code."""

    run_id: RunId
    task_indices: list[int]


class ListFailures(Message):
    """Returns a `FailurePage` with a prefix of the run's failures `start` to `stop`, exclusive."""

    run_id: RunId
    start: int
    stop: int


class WatchOutputs(Message):
    """Returns `RunResult` with the outputs after the first `start` to commit, or all if final.

    It waits up to `timeout_s` for one. `metadata` is set with `start=0`, and for a final run.
    """

    run_id: RunId
    start: int
    timeout_s: float


class FollowLogs(Message):
    """Returns a `LogPage` with the logs from position `start`, and those of running tasks."""

    run_id: RunId
    start: int


def list_stored_imports(outputs: Iterable[ImportedOutput]) -> dict[BlobId, ImportedOutput]:
    stored_outputs = (output for output in outputs if output.reference.is_stored)
    return {
        blob_id: output
        for output in stored_outputs
        for blob_id in output.reference.list_blob_ids(output.run_id)
    }
