"""Keeps one executor per slot, and runs each execution in one of them."""

import asyncio
import functools
import itertools
import logging
import signal
from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.executor_messages import (
    AllocateOutput,
    ExecuteBatch,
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
from caravel.protocol.tasks import TaskFailure
from caravel.transport.framing import FrameError
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executions import Execution, ExecutionListener
from caravel.worker.execution.executor_connection import ExecutorConnection
from caravel.worker.execution.executor_launcher import ExecutorLauncher
from caravel.worker.execution.task_timer import TaskTimer

logger = logging.getLogger(__name__)

# The tasks of a batch that have not started by then return to the scheduler.
BATCH_TIMEOUT_S = 0.01
_SPAWN_RETRY_DELAY_S = 0.5
_SIGNAL_NAMES = {member.value: member.name for member in signal.Signals}


ExecutionT = TypeVar("ExecutionT", bound=Execution)


class ExecutorPool(Generic[ExecutionT]):
    def __init__(
        self,
        settings: WorkerSettings,
        arena_descriptor: int,
        listener: ExecutionListener[ExecutionT],
    ) -> None:
        self._slot_count = settings.slots
        memory_share = settings.memory_limit // settings.slots
        function_count = memory_share // SLOT_MEMORY_PER_CACHED_FUNCTION
        self._max_function_count = min(
            max(function_count, MIN_CACHED_FUNCTION_COUNT), MAX_CACHED_FUNCTION_COUNT
        )
        self._launcher = ExecutorLauncher(
            settings.fork_server_path, ExecutorSettings(memory_share), arena_descriptor
        )
        self._listener = listener
        self._executors: set[ExecutorConnection] = set()
        # A stack: the executor that ran last has the warmest caches and mappings.
        self._idle_executors: list[ExecutorConnection] = []
        self._executions: dict[ExecutorConnection, ExecutionT] = {}
        self._batches: dict[ExecutorConnection, tuple[list[ExecutionT], asyncio.TimerHandle]] = {}
        self._queue: deque[ExecutionT] = deque()
        self._coroutines = CoroutineGroups()
        self._is_closed = False

    async def start(self) -> None:
        for _ in range(self._slot_count):
            await self._add_executor()

    def close(self) -> None:
        self._is_closed = True
        self._coroutines.cancel_all()
        for _, timer in self._batches.values():
            timer.cancel()
        for executor in self._executors:
            self._detach_execution(executor)
            executor.close()
        self._executors.clear()
        self._idle_executors.clear()
        self._launcher.stop_own_fork_server()

    def submit_execution(self, execution: ExecutionT) -> None:
        idle_executors = self._idle_executors
        if not idle_executors:
            self._queue.append(execution)
            return
        index = -1
        if len(idle_executors) > 1:
            key = execution.function_key
            index = len(idle_executors) - 1
            # If none has loaded the function, this ends at -1: the top of the stack.
            while index >= 0 and key not in idle_executors[index].cached_functions:
                index -= 1
        self._start_execution(idle_executors.pop(index), execution)

    def submit_batch(self, executions: Iterator[ExecutionT]) -> int:
        """Give a prefix of `executions` to one executor, and return its length."""
        if not self._idle_executors or (first_execution := next(executions, None)) is None:
            return 0
        executor = self._idle_executors.pop()
        batch, requests = [first_execution], [self._build_request(executor, first_execution)]
        for execution in executions:
            if not executor.cached_functions.get(execution.function_key):
                break  # If it were revoked, its code would be missing from the executor's cache.
            batch.append(execution)
            requests.append(self._build_request(executor, execution))
        executor.batch_channel.grant_tasks(len(batch) - 1)
        executor.send(ExecuteBatch(requests))
        end_batch = executor.log.before_read = functools.partial(self._end_batch, executor)
        timer = asyncio.get_running_loop().call_later(BATCH_TIMEOUT_S, end_batch)
        self._batches[executor] = batch, timer
        return len(batch)

    def _end_batch(self, executor: ExecutorConnection) -> None:
        """Reduce the executor's batch to one ordinary execution: the last that it starts."""
        batch, timer = self._batches.pop(executor)
        timer.cancel()
        executor.log.before_read = None
        try:
            replies = executor.batch_channel.revoke_tasks(len(batch) - 1)
        except FrameError:  # A task wrote to the channel's descriptor.
            replies = []
            executor.kill()
        last_execution = self._executions[executor] = batch.pop(len(replies))
        last_execution.executor = executor
        if last_execution.abort_failure is None:
            self._listener.handle_batch_end(last_execution)
        else:
            executor.kill()
        for execution, reply in itertools.zip_longest(batch, replies):
            if execution.abort_failure is not None:
                self._listener.handle_execution_failure(execution, execution.abort_failure)
            elif reply is None:
                self._listener.handle_execution_revoked(execution)
            else:
                self._listener.handle_execution_success(execution, reply, "")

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
        for batch, _ in self._batches.values():
            for execution in batch:
                if execution.spec.run_id == run_id:
                    execution.abort_failure = failure  # It takes effect when the batch ends.
        for execution in [queued for queued in self._queue if queued.spec.run_id == run_id]:
            self._queue.remove(execution)
            self._listener.handle_execution_failure(execution, failure)

    def _build_request(self, executor: ExecutorConnection, execution: ExecutionT) -> ExecuteTask:
        spec = execution.spec
        template = spec.template
        key = execution.function_key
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
        return ExecuteTask(
            key,
            code,
            spec.arguments,
            [*sources[:input_count]],
            [*sources[input_count:]],
            template.timeout_s is not None,
            spec.expected_digest,
            spec.run_id,
            template.requires_isolation,
        )

    def _start_execution(self, executor: ExecutorConnection, execution: ExecutionT) -> None:
        execution.executor = executor
        self._executions[executor] = execution
        executor.send(self._build_request(executor, execution))
        template = execution.spec.template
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
        if executor in self._batches:
            self._end_batch(executor)
            if executor.is_killed:
                return
        execution = self._executions[executor]
        if isinstance(reply, FunctionStarted):
            assert execution.spec.template.timeout_s is not None
            self._start_timer(execution, execution.spec.template.timeout_s, "the task")
            return
        if isinstance(reply, AllocateOutput):
            # The function has returned, and a wait for memory is not its fault.
            if execution.timer is not None:
                execution.timer.cancel()
            self._listener.allocate_output(execution, reply.size)
            return
        self._detach_execution(executor)
        log_text = executor.log.take_text()
        if not isinstance(reply, TaskSucceeded):
            # The function may not have loaded, so the next task brings the code again.
            executor.cached_functions[execution.function_key] = False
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
        if executor in self._batches:
            self._end_batch(executor)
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
        executor = await self._launcher.spawn_executor()
        executor.on_reply = self._handle_reply
        executor.on_close = self._handle_close
        self._executors.add(executor)
        await executor.start_reading()
        if not executor.is_killed:
            self._release_executor(executor)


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
