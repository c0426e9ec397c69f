"""One execution of a task in an executor, and the events that it causes."""

import math
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

import msgspec

from caravel.protocol.executor_messages import (
    DataSource,
    FileRange,
    FunctionKey,
    TaskSucceeded,
)
from caravel.protocol.plan import USER_KEY_SIZE
from caravel.protocol.tasks import AttemptFailure, TaskSpec
from caravel.worker.execution.executor_connection import ExecutorConnection, ExecutorKey
from caravel.worker.execution.task_timer import TaskTimer


class Execution(msgspec.Struct, eq=False):
    """One attempt to run a task whose code and inputs are local."""

    spec: TaskSpec
    function: DataSource
    environment: DataSource | None
    inputs: Sequence[DataSource]  # The outputs of other tasks, then the literals.
    executor: ExecutorConnection | None = None
    destination: FileRange | None = None  # Allocated in advance for its output.
    timer: TaskTimer | None = None
    abort_failure: AttemptFailure | None = None  # Why the worker killed the executor.
    function_key: FunctionKey = (b"", None)
    executor_key: ExecutorKey = ExecutorKey(b"", None, 1)
    sent_at: float = math.inf  # Unix time. Not set for the later tasks of a batch.
    listed_literals: Sequence[
        DataSource
    ] = ()  # Only an executor that loads the function gets them.
    part_bundles: Sequence[tuple[DataSource, list[int]]] = ()  # See `ExecuteTask`.
    function_started_at: float = math.inf  # Monotonic. See `Runner.get_function_time_s`.
    suspensions: list[tuple[float, float]] | None = None  # Unix times of each stop and resumption.

    def __post_init__(self) -> None:
        template = self.spec.template
        self.function_key = template.function_blob_id, template.environment_blob_id
        self.executor_key = build_executor_key(self.spec)

    def get_user_key(self) -> bytes:
        template = self.spec.template
        return template.client_key[:USER_KEY_SIZE] if template.requires_isolation else b""


def build_executor_key(spec: TaskSpec) -> ExecutorKey:
    template = spec.template
    fields = template.client_key or spec.run_id, template.environment_blob_id, template.cpu_count
    return tuple.__new__(ExecutorKey, (*fields, ()))  # The constructor is a call of Python code.


ExecutionT_contra = TypeVar("ExecutionT_contra", bound=Execution, contravariant=True)


class ExecutionListener(Protocol[ExecutionT_contra]):
    """An execution ends in one success, failure or revocation, once no process uses its memory."""

    def allocate_output(self, execution: ExecutionT_contra, size: int) -> None:
        """Answer, now or later, with `send_destination` or `abort_execution`."""

    def confirm_run(self, execution: ExecutionT_contra, on_confirmed: Callable[[], None]) -> None:
        """See `RunnerListener.confirm_run`."""

    def release_slot(
        self, execution: ExecutionT_contra, stall_reason: str | None, pool: str
    ) -> None:
        """See `ReleaseSlot`."""

    def handle_batch_end(self, last_execution: ExecutionT_contra) -> None:
        """The batch's executor continues with `last_execution`. The others' events follow."""

    def handle_suspension(self, execution: ExecutionT_contra, is_suspended: bool) -> None:
        """See `RunnerListener.handle_suspension`."""

    def handle_execution_revoked(self, execution: ExecutionT_contra) -> None: ...

    def handle_execution_success(
        self, execution: ExecutionT_contra, reply: TaskSucceeded, log_text: str
    ) -> None: ...

    def handle_execution_failure(
        self, execution: ExecutionT_contra, failure: AttemptFailure
    ) -> None: ...
