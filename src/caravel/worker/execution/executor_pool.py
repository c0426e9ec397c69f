"""Runs each execution in an executor that is bound to its client, code and context."""

import asyncio
import functools
import itertools
import signal
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

from caravel.configuration.worker_settings import WorkerSettings
from caravel.executor.process_status import read_process_status
from caravel.protocol.executor_messages import (
    AllocateOutput,
    ConfirmRun,
    ExecuteBatch,
    ExecuteTask,
    ExecutorChanged,
    ExecutorReply,
    FileRange,
    FunctionCode,
    FunctionStarted,
    Leaks,
    OutputAllocated,
    ReleaseSlot,
    RunConfirmed,
    TaskSucceeded,
)
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import (
    MAX_CACHED_FUNCTION_COUNT,
    MIN_CACHED_FUNCTION_COUNT,
    MIN_EXECUTOR_SIZE,
    MIN_TASK_LOAD_TIMEOUT_S,
    SLOT_MEMORY_PER_CACHED_FUNCTION,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import AttemptFailure, TaskSpec
from caravel.transport.framing import FrameError
from caravel.worker.execution.child_confirmations import ChildConfirmations
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executions import Execution, ExecutionListener, build_executor_key
from caravel.worker.execution.executor_connection import ExecutorConnection, ExecutorKey
from caravel.worker.execution.executor_monitor import ExecutorMonitor
from caravel.worker.execution.executor_orders import ExecutorOrder
from caravel.worker.execution.executor_supply import ExecutorSupply
from caravel.worker.execution.executor_suspensions import ExecutorSuspensions
from caravel.worker.execution.gpu_devices import GpuDevices, count_gpus
from caravel.worker.execution.spawner_requests import SpawnerRequests
from caravel.worker.execution.task_timer import TaskTimer
from caravel.worker.execution.upcoming_tasks import UpcomingTasks

# The tasks of a batch that have not started by then return to the scheduler.
BATCH_TIMEOUT_S = 0.02
# Beyond this, the time to load a speculative task's function counts as the function's.
MAX_UNCOUNTED_LOAD_S = 10.0
_SIGNAL_NAMES = {member.value: member.name for member in signal.Signals}


ExecutionT = TypeVar("ExecutionT", bound=Execution)


class ExecutorPool(Generic[ExecutionT]):
    def __init__(
        self,
        settings: WorkerSettings,
        arena_descriptor: int,
        listener: ExecutionListener[ExecutionT],
        get_code: Callable[[TaskTemplate], tuple[bytes, bytes | None] | None],
    ) -> None:
        memory_share = settings.memory_limit // settings.slots
        function_count = memory_share // SLOT_MEMORY_PER_CACHED_FUNCTION
        self._max_function_count = min(
            max(function_count, MIN_CACHED_FUNCTION_COUNT), MAX_CACHED_FUNCTION_COUNT
        )
        self._requests = SpawnerRequests(memory_share, arena_descriptor, bool(settings.gpu_devices))
        self._gpus = GpuDevices(settings.gpu_devices)
        self._slot_count = settings.slots
        self._get_code = get_code
        self.upcoming_tasks = UpcomingTasks(settings.slots)
        self._preparation: asyncio.Handle | None = None
        self._supply = ExecutorSupply(
            settings, arena_descriptor, self.upcoming_tasks, self._handle_spawn
        )
        self._monitor = ExecutorMonitor(self._supply, self._handle_pause, self._handle_deadlock)
        self._listener = listener
        self.suspensions = ExecutorSuspensions(memory_share, listener.handle_suspension)
        self._executions: dict[ExecutorConnection, ExecutionT] = {}
        self._batches: dict[ExecutorConnection, tuple[list[ExecutionT], asyncio.TimerHandle]] = {}
        # For each key, at least as many executors are starting as executions are waiting.
        self._waiting_executions: list[ExecutionT] = []
        self._starting_keys: list[ExecutorKey] = []
        self._coroutines = CoroutineGroups()
        self._started_executor_count = 0

    async def start(self) -> None:
        """Wait for the fork server."""
        await self._supply.wait_for_template(self._requests.build_default_request())

    def get_metrics(self) -> dict[str, float]:
        return {
            "worker_executors_started_total": self._started_executor_count,
            "worker_executors_unused_total": self._supply.unused_executor_count,
            "worker_suspensions_total": self.suspensions.suspension_count,
            "worker_suspensions_refused_total": self.suspensions.refusal_count,
        }

    def close(self) -> None:
        self._coroutines.cancel_all()
        self.upcoming_tasks.entries.clear()
        for _, timer in self._batches.values():
            timer.cancel()
        for executor in list(self._executions):
            self._detach_execution(executor)
        self._supply.close()

    def expect_task(self, spec: TaskSpec) -> None:
        """Have an executor ready for `spec`, unless it starts in this turn of the event loop."""
        if spec.template.resources and count_gpus(spec):  # Its devices are not known yet.
            return
        key = build_executor_key(spec)
        if self._supply.executor_counts.get(key, 0) < self._slot_count:
            self.upcoming_tasks.add_task(spec, key)
            self.schedule_preparation()

    def schedule_preparation(self) -> None:
        if self._preparation is None:
            self._preparation = asyncio.get_running_loop().call_soon(self._prepare_executors)

    def _prepare_executors(self) -> None:
        self._preparation = None
        if not self.upcoming_tasks.entries:
            return
        busy_counts = Counter([item.key for item in (*self._executions, *self._batches)])
        busy_counts.update([item.executor_key for item in self._waiting_executions])
        executor_counts = self._supply.executor_counts.copy()
        executor_counts.update(self._starting_keys)
        for spec in self.upcoming_tasks.iterate_unserved_tasks(executor_counts, busy_counts):
            if code := self._get_code(spec.template):
                self._order_executor(Execution(spec, *code, ()))

    def _order_executor(self, execution: Execution) -> None:
        self._starting_keys.append(execution.executor_key)
        order = ExecutorOrder(execution, self._requests.build_request(execution))
        self._coroutines.start_coroutine("starts", self._add_executor(order))

    def submit_execution(self, execution: ExecutionT) -> None:
        if execution.spec.template.resources and (gpu_count := count_gpus(execution.spec)):
            busy_keys = [executor.key for executor in self._executions if not executor.is_killed]
            busy_keys += [item.executor_key for item in self._waiting_executions]
            key = self._gpus.select_devices(execution.executor_key, gpu_count, busy_keys)
            execution.executor_key = key
        if executor := self._supply.take_idle_executor(execution):
            self._start_execution(executor, execution)
            return
        key = execution.executor_key
        self._waiting_executions.append(execution)
        if len(self._list_waiting_executions(key)) > self._starting_keys.count(key):
            self._order_executor(execution)

    def is_awaiting_executor(self, spec: TaskSpec) -> bool:
        return any(item.spec is spec for item in self._waiting_executions)

    def cancel_start(self, spec: TaskSpec) -> None:
        """The executor that was ordered for `spec` still starts."""
        [execution] = [item for item in self._waiting_executions if item.spec is spec]
        self._waiting_executions.remove(execution)
        failure = AttemptFailure("cancelled", "CancelledError", "the task has moved")
        self._listener.handle_execution_failure(execution, failure)

    def get_function_time_s(self, spec: TaskSpec) -> float:
        start_times = [x.function_started_at for x in self._executions.values() if x.spec is spec]
        return max([0.0, *[time.monotonic() - start_time for start_time in start_times]])

    def stop_task(self, spec: TaskSpec) -> bool:
        if self.is_awaiting_executor(spec):
            self.cancel_start(spec)
            return True
        for execution in self._executions.values():
            if execution.spec is spec:
                failure = AttemptFailure("cancelled", "CancelledError", "another attempt has won")
                self.abort_execution(execution, failure)
                return True
        return False

    def find_execution(self, spec: TaskSpec) -> ExecutionT | None:
        """Return None unless an executor runs `spec`, outside a batch."""
        return next((item for item in self._executions.values() if item.spec is spec), None)

    def submit_batch(self, executions: Iterator[ExecutionT]) -> int:
        """Give a prefix of `executions` to one idle executor, and return its length."""
        if (first_execution := next(executions, None)) is None:
            return 0
        if (executor := self._supply.take_idle_executor(first_execution)) is None:
            return 0
        if (second_execution := next(executions, None)) is None:
            self._start_execution(executor, first_execution)  # It needs no tokens and no timer.
            return 1
        batch, requests = [first_execution], [self._build_request(executor, first_execution)]
        for execution in itertools.chain([second_execution], executions):
            if execution.executor_key != executor.key or (
                executor.exclusive_run_id not in (None, execution.spec.run_id)
            ):
                break
            if not executor.cached_functions.get(execution.function_key):
                break  # If it were revoked, its code would be missing from the executor's cache.
            batch.append(execution)
            requests.append(self._build_request(executor, execution))
        executor.batch_channel.grant_tasks(len(batch) - 1)
        first_execution.sent_at = time.time()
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
        last_execution.executor, last_execution.function_started_at = executor, time.monotonic()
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

    def abort_execution(self, execution: ExecutionT, failure: AttemptFailure) -> None:
        if execution.executor is not None and execution.abort_failure is None:
            execution.abort_failure = failure
            execution.executor.kill()

    def list_running_logs(self, run_id: RunId) -> list[tuple[int, int, str]]:
        """Return the items of `RunningLogs.logs`."""
        return [
            (execution.spec.task_index, execution.spec.epoch, text)
            for executor, execution in self._executions.items()
            if execution.spec.run_id == run_id and (text := executor.log.get_text())
        ]

    def cancel_run(self, run_id: RunId) -> None:
        """End each execution of the run in a failure of kind `cancelled`."""
        failure = AttemptFailure("cancelled", "CancelledError", "the run was released")
        for executor, execution in self._executions.items():
            if execution.spec.run_id == run_id:
                execution.abort_failure = failure
                executor.kill()
        for batch, _ in self._batches.values():
            for execution in batch:
                if execution.spec.run_id == run_id:
                    execution.abort_failure = failure  # It takes effect when the batch ends.
        self.upcoming_tasks.remove_run(run_id)
        self._supply.remove_run_executors(run_id)
        for execution in [item for item in self._waiting_executions if item.spec.run_id == run_id]:
            self._waiting_executions.remove(execution)
            self._listener.handle_execution_failure(execution, failure)

    def _build_request(self, executor: ExecutorConnection, execution: ExecutionT) -> ExecuteTask:
        spec = execution.spec
        template = spec.template
        key = execution.function_key
        code = None
        cached_functions = executor.cached_functions
        if not cached_functions.pop(key, False):
            environment = None if executor.has_environment else execution.environment
            code = FunctionCode(execution.function, environment, None, execution.get_user_key())
            if len(cached_functions) >= self._max_function_count:
                code.evicted_key = next(iter(cached_functions))
                del cached_functions[code.evicted_key]
        cached_functions[key] = True
        if template.is_speculative and executor.child_confirmations:
            executor.child_confirmations.listen_for_new_files()
        sources, execution.inputs = execution.inputs, ()
        input_count = len(spec.inputs)
        return ExecuteTask(
            key,
            code,
            spec.arguments,
            [*sources[:input_count]],
            [*sources[input_count:], *(execution.listed_literals if code else ())],
            False,
            spec.expected_digest,
            spec.run_id,
            template.requires_isolation,
            [b"" if item.inline_data else item.digest for item in spec.inputs],
            None,
            spec.random_seed,
            {index for index, item in enumerate(spec.inputs) if item.reader_count > 1},
            spec.literal_blob_ids,
            spec.task_index,
            spec.max_remainder_size,
            spec.remainder_base,
            spec.committed_form,
            item_readers=template.item_readers,
            part_bundles=[*execution.part_bundles],
            is_speculative=bool(template.is_speculative),
            is_exclusive=bool((limit := template.concurrency_limit) and limit.max_concurrency == 1),
        )

    def _start_execution(self, executor: ExecutorConnection, execution: ExecutionT) -> None:
        execution.executor = executor
        self._executions[executor] = execution
        request = self._build_request(executor, execution)
        request.destination, execution.sent_at = execution.destination, time.time()
        template = execution.spec.template
        request.should_report_start = template.timeout_s is not None or request.is_speculative
        executor.send(request)
        if request.is_speculative:
            execution.function_started_at = time.monotonic() + MAX_UNCOUNTED_LOAD_S
        if template.timeout_s is not None:
            # A timeout replaces the executor, so imports that counted would fail every attempt.
            load_timeout_s = max(template.timeout_s, MIN_TASK_LOAD_TIMEOUT_S)
            self._start_timer(execution, load_timeout_s, "loading the function and its arguments")

    def _start_timer(self, execution: ExecutionT, timeout_s: float, subject: str) -> None:
        if execution.timer is not None:
            execution.timer.cancel()
        message = f"{subject} exceeded timeout={timeout_s} seconds"
        failure = AttemptFailure("timeout", "TimeoutError", message)

        def handle_timeout() -> None:
            assert execution.executor is not None
            executor = execution.executor
            if not executor.is_suspended and read_process_status(executor.pid).is_stopped:
                self._monitor.report_pause(execution.executor)
            else:
                self.abort_execution(execution, failure)

        execution.timer = TaskTimer(timeout_s, handle_timeout)

    def _handle_reply(self, executor: ExecutorConnection, reply: ExecutorReply) -> None:
        if executor in self._batches:
            self._end_batch(executor)
            if executor.is_killed:
                return
        execution = self._executions[executor]
        if self.suspensions.is_affected(execution):  # It sent `reply` before it stopped.
            self.suspensions.revoke_suspension(execution)
        if isinstance(reply, ExecutorChanged):
            executor.memory_size = MIN_EXECUTOR_SIZE + reply.memory_size
            executor.has_threads = reply.leaks is Leaks.LIBRARY_THREADS
            if reply.leaks is Leaks.RUN_RESOURCES:
                executor.exclusive_run_id = execution.spec.run_id
            if reply.lazy_module_names:
                self._requests.add_lazy_modules(execution, reply.lazy_module_names)
                self._supply.prepare_template(self._requests.build_request(execution))
            return
        if isinstance(reply, FunctionStarted):
            execution.function_started_at = time.monotonic()
            if (timeout_s := execution.spec.template.timeout_s) is not None:
                self._start_timer(execution, timeout_s, "the task")
            return
        if isinstance(reply, ConfirmRun):
            self._listener.confirm_run(execution, lambda: executor.send(RunConfirmed()))
            return
        if isinstance(reply, ReleaseSlot):
            self._listener.release_slot(execution, reply.stall_reason, reply.pool)
            return
        if isinstance(reply, AllocateOutput):
            # The function has returned, and a wait for memory is not its fault.
            if execution.timer is not None:
                execution.timer.cancel()
            self._listener.allocate_output(execution, reply.size)
            return
        self._detach_execution(executor)
        log_text = executor.log.take_text()
        if isinstance(reply, TaskSucceeded):
            executor.has_environment = True
        else:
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
            self.suspensions.resume_execution(execution)
            execution.executor = None
            if executor.child_confirmations is not None:
                executor.child_confirmations.release_requests()
            if execution.timer is not None:
                execution.timer.cancel()
                execution.timer = None

    def _list_waiting_executions(self, key: ExecutorKey) -> list[ExecutionT]:
        return [item for item in self._waiting_executions if item.executor_key == key]

    def _release_executor(self, executor: ExecutorConnection) -> None:
        if self._waiting_executions:
            for execution in self._list_waiting_executions(executor.key):
                if executor.exclusive_run_id in (None, execution.spec.run_id):
                    self._waiting_executions.remove(execution)
                    self._start_execution(executor, execution)
                    return
        self._supply.add_idle_executor(executor)

    async def _add_executor(self, order: ExecutorOrder) -> None:
        key = order.key
        try:
            executor = await self._supply.acquire_new_executor(order)
        except OSError as error:
            self._starting_keys.remove(key)
            message = f"host={socket.gethostname()} cannot start an executor: {error!r}"
            for execution in self._list_waiting_executions(key)[self._starting_keys.count(key) :]:
                self._waiting_executions.remove(execution)
                failure = AttemptFailure("worker_fault", type(error).__name__, message)
                self._listener.handle_execution_failure(execution, failure)
            return
        if key.gpu_devices and not await self._take_devices(executor):
            self._starting_keys.remove(key)
            self._supply.remove_executor(executor)
            for execution in self._list_waiting_executions(key)[self._starting_keys.count(key) :]:
                self._order_executor(execution)
            return
        self._starting_keys.remove(key)
        if isinstance(key.owner, RunId):
            executor.exclusive_run_id = key.owner
        self._release_executor(executor)
        if (
            executor.idle_since is not None
            and order.load_request
            and not executor.has_first_function
        ):
            executor.loading_run_id = order.load_request.run_id
            executor.send(order.load_request)
        self._supply.evict_executors()

    async def _take_devices(self, executor: ExecutorConnection) -> bool:
        """Return whether the new executor has its devices to itself, and an execution to run."""
        if not (executions := self._list_waiting_executions(executor.key)):
            return False
        await self._gpus.clear_devices(executor.key)
        # Otherwise another execution may have had the devices meanwhile.
        if executor.is_killed or executions[0] not in self._waiting_executions:
            return False
        self._gpus.record_executor(executor)
        return True

    def _handle_spawn(self, executor: ExecutorConnection) -> None:
        executor.on_reply = self._handle_reply
        executor.on_close = self._handle_close
        on_request = functools.partial(self._confirm_child, executor)
        executor.child_confirmations = ChildConfirmations(executor.pid, on_request)
        self._started_executor_count += 1
        self._monitor.start()

    def _confirm_child(
        self, executor: ExecutorConnection, on_confirmed: Callable[[], None]
    ) -> None:
        if executor in self._batches:
            self._end_batch(executor)
        if execution := self._executions.get(executor):
            self._listener.confirm_run(execution, on_confirmed)
        else:
            on_confirmed()

    def _handle_pause(self, executor: ExecutorConnection) -> None:
        if executor in self._batches:
            self._end_batch(executor)
        if execution := self._executions.get(executor):
            message = "the task's executor process was stopped by a signal or a debugger"
            self.abort_execution(execution, AttemptFailure("crash", "ExecutorCrash", message))

    def _handle_deadlock(self, executor: ExecutorConnection) -> None:
        if execution := self._executions.get(executor):
            message = (
                "the task's forks waited for threads that an earlier task's library had started, "
                "such as those of Polars or OpenMP; use the spawn start method"
            )
            self.abort_execution(execution, AttemptFailure("crash", "ExecutorCrash", message))

    def _handle_close(self, executor: ExecutorConnection) -> None:
        if executor not in self._supply.executors:
            return
        if executor in self._batches:
            self._end_batch(executor)
        if execution := self._executions.get(executor):
            executor.kill()
            self._coroutines.start_coroutine("exits", self._report_exit(executor, execution))
        else:
            self._supply.remove_executor(executor)

    async def _report_exit(self, executor: ExecutorConnection, execution: ExecutionT) -> None:
        exit_code = None if execution.abort_failure else await executor.fetch_exit_code()
        failure = execution.abort_failure or _build_crash_failure(exit_code)
        failure.log_text = executor.log.take_text()
        self._detach_execution(executor)
        self._supply.remove_executor(executor)
        self._listener.handle_execution_failure(execution, failure)


def _build_crash_failure(exit_code: int | None) -> AttemptFailure:
    if exit_code is None:
        cause = "exited with an unknown status"
    elif exit_code >= 0:
        cause = f"exited with exit_code={exit_code}"
    else:
        cause = f"was killed by {_SIGNAL_NAMES.get(-exit_code, f'signal {-exit_code}')}"
    if exit_code == -signal.SIGKILL:
        cause += "; if the machine ran out of memory, use smaller tasks or fewer slots"
    return AttemptFailure("crash", "ExecutorCrash", f"the task's executor process {cause}")
