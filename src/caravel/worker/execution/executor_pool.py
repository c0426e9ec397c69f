"""Keeps one executor per slot, and runs each execution in one of them."""

import asyncio
import logging
import signal
from collections import deque
from collections.abc import Sequence
from typing import Generic, Protocol, TypeVar

import msgspec

from caravel.configuration.worker_settings import WorkerSettings
from caravel.executor.fork_server import ForkServer, start_fork_server
from caravel.protocol.executor_messages import (
    AllocateOutput,
    DataSource,
    ExecuteTask,
    ExecutorReply,
    ExecutorSettings,
    FileRange,
    FunctionCode,
    FunctionStarted,
    OutputAllocated,
    TaskSucceeded,
)
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import (
    MAX_CACHED_FUNCTION_COUNT,
    MIN_CACHED_FUNCTION_COUNT,
    MIN_TASK_LOAD_TIMEOUT_S,
    SLOT_MEMORY_PER_CACHED_FUNCTION,
)
from caravel.protocol.tasks import TaskFailure, TaskSpec
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executor_connection import ExecutorConnection, spawn_executor
from caravel.worker.execution.task_timer import TaskTimer

logger = logging.getLogger(__name__)

_SPAWN_RETRY_DELAY_S = 0.5
_SIGNAL_NAMES = {member.value: member.name for member in signal.Signals}


class Execution(msgspec.Struct):
    """One attempt to run a task whose code and inputs are local."""

    spec: TaskSpec
    function: DataSource
    environment: DataSource | None
    inputs: Sequence[DataSource]  # The outputs of other tasks, then the literals.
    executor: ExecutorConnection | None = None
    timer: TaskTimer | None = None
    abort_failure: TaskFailure | None = None  # Why the worker killed the executor.


ExecutionT = TypeVar("ExecutionT", bound=Execution)
ExecutionT_contra = TypeVar("ExecutionT_contra", bound=Execution, contravariant=True)


class ExecutionListener(Protocol[ExecutionT_contra]):
    """Each execution ends in one success or failure, once no process uses its memory."""

    def allocate_output(self, execution: ExecutionT_contra, result: TaskSucceeded) -> None:
        """Answer, now or later, with `send_destination` or `abort_execution`."""

    def handle_execution_success(
        self, execution: ExecutionT_contra, reply: TaskSucceeded, log_text: str
    ) -> None: ...

    def handle_execution_failure(
        self, execution: ExecutionT_contra, failure: TaskFailure
    ) -> None: ...


class ExecutorPool(Generic[ExecutionT]):
    def __init__(
        self,
        settings: WorkerSettings,
        arena_descriptor: int,
        listener: ExecutionListener[ExecutionT],
    ) -> None:
        self._slot_count = settings.slots
        self._fork_server_path = settings.fork_server_path
        self._executor_settings = ExecutorSettings(settings.memory_limit // settings.slots)
        function_count = self._executor_settings.memory_share // SLOT_MEMORY_PER_CACHED_FUNCTION
        self._max_function_count = min(
            max(function_count, MIN_CACHED_FUNCTION_COUNT), MAX_CACHED_FUNCTION_COUNT
        )
        self._arena_descriptor = arena_descriptor
        self._listener = listener
        self._own_fork_server: ForkServer | None = None
        self._executors: set[ExecutorConnection] = set()
        # A stack: the executor that ran last has the warmest caches and mappings.
        self._idle_executors: list[ExecutorConnection] = []
        self._executions: dict[ExecutorConnection, ExecutionT] = {}
        self._queue: deque[ExecutionT] = deque()
        self._coroutines = CoroutineGroups()
        self._is_closed = False

    async def start(self) -> None:
        for _ in range(self._slot_count):
            await self._add_executor()

    def close(self) -> None:
        self._is_closed = True
        self._coroutines.cancel_all()
        for executor in self._executors:
            self._detach_execution(executor)
            executor.close()
        self._executors.clear()
        self._idle_executors.clear()
        self._stop_own_fork_server()

    def submit_execution(self, execution: ExecutionT) -> None:
        idle_executors = self._idle_executors
        if not idle_executors:
            self._queue.append(execution)
            return
        index = -1
        if len(idle_executors) > 1:
            template = execution.spec.template
            key = (template.function_blob_id, template.environment_blob_id)
            index = len(idle_executors) - 1
            # If none has loaded the function, this ends at -1: the top of the stack.
            while index >= 0 and key not in idle_executors[index].cached_functions:
                index -= 1
        self._start_execution(idle_executors.pop(index), execution)

    def send_destination(self, execution: ExecutionT, destination: FileRange) -> None:
        if execution.executor is not None:
            execution.executor.send(OutputAllocated(destination))

    def abort_execution(self, execution: ExecutionT, failure: TaskFailure) -> None:
        if execution.executor is not None and execution.abort_failure is None:
            execution.abort_failure = failure
            execution.executor.kill()

    def cancel_run(self, run_id: RunId) -> None:
        """End each execution of the run in a failure of kind `cancelled`."""
        failure = TaskFailure("cancelled", "CancelledError", "the run was released")
        for executor, execution in self._executions.items():
            if execution.spec.run_id == run_id:
                execution.abort_failure = failure
                executor.kill()
        for execution in [queued for queued in self._queue if queued.spec.run_id == run_id]:
            self._queue.remove(execution)
            self._listener.handle_execution_failure(execution, failure)

    def _start_execution(self, executor: ExecutorConnection, execution: ExecutionT) -> None:
        spec = execution.spec
        template = spec.template
        execution.executor = executor
        self._executions[executor] = execution
        key = (template.function_blob_id, template.environment_blob_id)
        code = None
        cached_functions = executor.cached_functions
        if not cached_functions.pop(key, False):
            code = FunctionCode(execution.function, execution.environment, None)
            if len(cached_functions) >= self._max_function_count:
                code.evicted_key = next(iter(cached_functions))
                del cached_functions[code.evicted_key]
        cached_functions[key] = True
        sources, execution.inputs = execution.inputs, ()
        input_count = len(spec.inputs)
        executor.send(
            ExecuteTask(
                key,
                code,
                spec.arguments,
                [*sources[:input_count]],
                [*sources[input_count:]],
                template.timeout_s is not None,
                spec.expected_digest,
            )
        )
        if template.timeout_s is not None:
            # A timeout replaces the executor, so imports that counted would fail every attempt.
            load_timeout_s = max(template.timeout_s, MIN_TASK_LOAD_TIMEOUT_S)
            self._start_timer(execution, load_timeout_s, "loading the function and its arguments")

    def _start_timer(self, execution: ExecutionT, timeout_s: float, subject: str) -> None:
        if execution.timer is not None:
            execution.timer.cancel()
        message = f"{subject} exceeded timeout={timeout_s} seconds"
        failure = TaskFailure("timeout", "TimeoutError", message)
        execution.timer = TaskTimer(timeout_s, lambda: self.abort_execution(execution, failure))

    def _handle_reply(self, executor: ExecutorConnection, reply: ExecutorReply) -> None:
        execution = self._executions[executor]
        if isinstance(reply, FunctionStarted):
            assert execution.spec.template.timeout_s is not None
            self._start_timer(execution, execution.spec.template.timeout_s, "the task")
            return
        if isinstance(reply, AllocateOutput):
            # The function has returned, and a wait for memory is not its fault.
            if execution.timer is not None:
                execution.timer.cancel()
            self._listener.allocate_output(execution, reply.result)
            return
        self._detach_execution(executor)
        log_text = executor.log.take_text()
        if not isinstance(reply, TaskSucceeded):
            # The function may not have loaded, so the next task brings the code again.
            template = execution.spec.template
            key = (template.function_blob_id, template.environment_blob_id)
            executor.cached_functions[key] = False
        if reply.should_retire:
            executor.kill()
        else:
            self._release_executor(executor)
        if isinstance(reply, TaskSucceeded):
            self._listener.handle_execution_success(execution, reply, log_text)
        else:
            reply.failure.log_text = log_text
            self._listener.handle_execution_failure(execution, reply.failure)

    def _detach_execution(self, executor: ExecutorConnection) -> None:
        execution = self._executions.pop(executor, None)
        if execution is not None:
            execution.executor = None
            if execution.timer is not None:
                execution.timer.cancel()
                execution.timer = None

    def _release_executor(self, executor: ExecutorConnection) -> None:
        if self._queue:
            self._start_execution(executor, self._queue.popleft())
        else:
            self._idle_executors.append(executor)

    def _handle_close(self, executor: ExecutorConnection) -> None:
        if self._is_closed:
            return
        if executor in self._idle_executors:
            self._idle_executors.remove(executor)
        executor.kill()
        self._coroutines.start_coroutine("replacements", self._replace_executor())
        self._coroutines.start_coroutine("exits", self._report_exit(executor))

    async def _report_exit(self, executor: ExecutorConnection) -> None:
        execution = self._executions.get(executor)
        has_crashed = execution is not None and execution.abort_failure is None
        exit_code = await executor.fetch_exit_code() if has_crashed else None
        log_text = executor.log.take_text()
        self._detach_execution(executor)
        self._executors.remove(executor)
        executor.close()
        if execution is not None:
            failure = execution.abort_failure or _build_crash_failure(exit_code)
            failure.log_text = log_text
            self._listener.handle_execution_failure(execution, failure)

    async def _replace_executor(self) -> None:
        while True:
            try:
                return await self._add_executor()
            except OSError as error:
                logger.warning("cannot start an executor: %s", error)
                await asyncio.sleep(_SPAWN_RETRY_DELAY_S)

    async def _add_executor(self) -> None:
        path = self._fork_server_path
        try:
            executor = await self._spawn_executor()
        except (ConnectionRefusedError, FileNotFoundError):
            if path == self._fork_server_path:
                logger.warning("the fork server at %s is gone; starting another", path)
                self._stop_own_fork_server()
                self._own_fork_server = start_fork_server()
                self._fork_server_path = self._own_fork_server.path
            executor = await self._spawn_executor()
        executor.on_reply = self._handle_reply
        executor.on_close = self._handle_close
        self._executors.add(executor)
        await executor.start_reading()
        if not executor.is_killed:
            self._release_executor(executor)

    async def _spawn_executor(self) -> ExecutorConnection:
        return await spawn_executor(
            self._fork_server_path, self._executor_settings, self._arena_descriptor
        )

    def _stop_own_fork_server(self) -> None:
        if self._own_fork_server is not None:
            self._own_fork_server.stop()
            self._own_fork_server = None


def _build_crash_failure(exit_code: int | None) -> TaskFailure:
    if exit_code is None:
        cause = "exited with an unknown status"
    elif exit_code >= 0:
        cause = f"exited with exit_code={exit_code}"
    else:
        cause = f"was killed by {_SIGNAL_NAMES.get(-exit_code, f'signal {-exit_code}')}"
    if exit_code == -signal.SIGKILL:
        cause += "; if the machine ran out of memory, use smaller tasks or fewer slots"
    return TaskFailure("crash", "ExecutorCrash", f"the task's executor process {cause}")
