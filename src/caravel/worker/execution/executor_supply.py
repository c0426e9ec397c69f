"""Keeps a worker's idle executors, and starts new ones."""

import asyncio
import contextlib
import functools
import logging
import operator
import resource
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol import limits
from caravel.protocol.identifiers import RunId
from caravel.protocol.template_messages import SpawnerRequest
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.executor_connection import ExecutorConnection, ExecutorKey
from caravel.worker.execution.executor_launcher import ExecutorLauncher
from caravel.worker.execution.executor_orders import ExecutorOrder
from caravel.worker.execution.upcoming_tasks import UpcomingTasks

logger = logging.getLogger(__name__)

# The first retry is immediate: the usual cause is a template that has been evicted.
_SPAWN_RETRY_DELAYS_S = (0.0, 0.1, 0.5, 1.0, 1.0, 2.0, 4.0)
# For a spawner that hangs before its greeting. A long queue looks the same, and an abandoned
# request still costs a fork, so this is long.
_SPAWN_TIMEOUT_PER_ATTEMPT_S = 30.0
# Each holds five descriptors, so they take at most an eighth of the worker's.
_OPEN_FILES_PER_IDLE_EXECUTOR = 40

_get_idle_time = operator.attrgetter("idle_since")

ResultT = TypeVar("ResultT")


def _get_charged_size(executor: ExecutorConnection) -> int:
    """A client's spawner exits after its last executor, so its executors are charged for it."""
    return executor.memory_size + executor.spawner_share_size


class ExecutorSupply:
    """Each executor is bound to one key from its start."""

    def __init__(
        self,
        settings: WorkerSettings,
        arena_descriptor: int,
        upcoming_tasks: UpcomingTasks,
        on_spawn: Callable[[ExecutorConnection], None],
    ) -> None:
        self.executors: set[ExecutorConnection] = set()  # All, whatever their state.
        self.executor_counts: Counter[ExecutorKey] = Counter()
        self.unused_executor_count = 0  # Those that have exited without a task.
        self.launcher = ExecutorLauncher(settings.fork_server_path, arena_descriptor)
        self._slot_count = settings.slots
        self._max_idle_size = settings.memory_limit * limits.IDLE_EXECUTOR_MEMORY_FRACTION
        open_file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_idle_count = min(
            limits.MAX_IDLE_EXECUTOR_COUNT, open_file_limit // _OPEN_FILES_PER_IDLE_EXECUTOR
        )
        self._upcoming_tasks = upcoming_tasks
        self._on_spawn = on_spawn
        self._get_time = asyncio.get_running_loop().time
        # Stacks: the executor that ran last has the warmest caches and mappings.
        self._idle_executors: dict[ExecutorKey, list[ExecutorConnection]] = {}
        self._coroutines = CoroutineGroups()

    def close(self) -> None:
        self._coroutines.cancel_all()
        self.launcher.close()
        for executor in list(self.executors):
            self.remove_executor(executor)

    def take_idle_executor(self, execution: Execution) -> ExecutorConnection | None:
        """Prefer one that has loaded the function."""
        executors = self._idle_executors.get(execution.executor_key, ())
        run_id, selected = execution.spec.run_id, None
        for executor in reversed(executors):
            if executor.exclusive_run_id in (None, run_id) and not executor.is_killed:
                if execution.function_key in executor.cached_functions:
                    selected = executor
                    break
                selected = selected or executor
        if selected is not None:
            self._idle_executors[selected.key].remove(selected)
            selected.idle_since, selected.was_checked, selected.loading_run_id = None, False, None
        return selected

    def add_idle_executor(self, executor: ExecutorConnection) -> None:
        executor.idle_since = self._get_time()
        self._idle_executors.setdefault(executor.key, []).append(executor)

    async def acquire_new_executor(self, order: ExecutorOrder) -> ExecutorConnection:
        """Return an executor that has run no task. Raises `OSError` after several attempts."""
        return await self._retry_request(functools.partial(self._spawn_executor, order))

    async def wait_for_template(self, request: SpawnerRequest) -> None:
        """Raises `OSError` after several attempts. A mount, for one, restarts the fork server."""
        await self._retry_request(lambda _: self.launcher.find_spawner(request))

    async def _retry_request(self, send_request: Callable[[int], Awaitable[ResultT]]) -> ResultT:
        for attempt_count, delay_s in enumerate(_SPAWN_RETRY_DELAYS_S, 1):
            try:
                return await send_request(attempt_count)
            except OSError as error:
                if delay_s:
                    logger.warning("cannot start an executor: %r", error)
                await asyncio.sleep(delay_s)
                self.launcher.forget_spawners()
        return await send_request(len(_SPAWN_RETRY_DELAYS_S))

    def prepare_template(self, request: SpawnerRequest) -> None:
        """Have the template built before a task waits for it."""

        async def find_spawner() -> None:
            with contextlib.suppress(OSError):
                await self.launcher.find_spawner(request)

        self._coroutines.start_coroutine("templates", find_spawner())

    def remove_executor(self, executor: ExecutorConnection) -> None:
        """Kill `executor`, which has no execution."""
        if executor not in self.executors:
            return
        self.executors.remove(executor)
        if not executor.cached_functions:
            self.unused_executor_count += 1
        executor.close()
        self.executor_counts[executor.key] -= 1
        if not self.executor_counts[executor.key]:
            del self.executor_counts[executor.key]
        if (executors := self._idle_executors.get(executor.key)) is not None:
            if executor.idle_since is not None:
                executors.remove(executor)
            if not executors:
                del self._idle_executors[executor.key]

    def remove_run_executors(self, run_id: RunId) -> None:
        for executor in list(self.executors):
            if executor.idle_since is not None and (
                executor.exclusive_run_id == run_id or executor.loading_run_id == run_id
            ):
                self.remove_executor(executor)

    def evict_executors(self) -> None:
        """Bound the idle executors. One client may always keep an executor per slot."""
        if (excess_count := len(self.executors) - self._slot_count) <= 0:
            return
        upcoming_tasks = self._upcoming_tasks.group_tasks(self._slot_count)
        executors: list[ExecutorConnection] = []  # Those that no upcoming task needs.
        total_size = idle_count = 0
        for key, stack in self._idle_executors.items():
            if key.gpu_devices:  # It has loaded a model, and the devices bound their number.
                continue
            executors += stack[: -len(upcoming_tasks[key])] if key in upcoming_tasks else stack
            total_size += sum(map(_get_charged_size, stack))
            idle_count += len(stack)
        executors.sort(key=_get_idle_time)
        for executor in executors[:excess_count]:
            if idle_count <= self._max_idle_count and total_size <= self._max_idle_size:
                break
            total_size -= _get_charged_size(executor)
            idle_count -= 1
            self.remove_executor(executor)

    async def _spawn_executor(self, order: ExecutorOrder, attempt_count: int) -> ExecutorConnection:
        spawner = await self.launcher.find_spawner(order.spawner_request)
        async with asyncio.timeout(attempt_count * _SPAWN_TIMEOUT_PER_ATTEMPT_S):
            executor = await self.launcher.spawn_executor(spawner, order, attempt_count == 1)
        executor.key = order.key
        self.executors.add(executor)
        self.executor_counts[order.key] += 1
        self._on_spawn(executor)
        await executor.start_reading()
        if executor.is_killed:
            raise ConnectionResetError(f"the executor with pid={executor.pid} exited at its start")
        return executor
