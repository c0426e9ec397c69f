"""Keeps a worker's idle and spare executors, and starts new ones."""

import asyncio
import contextlib
import logging
import resource
from collections.abc import Callable

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol import limits
from caravel.protocol.identifiers import RunId
from caravel.protocol.template_messages import SpawnerAddress, SpawnerRequest
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.executor_connection import ExecutorConnection, ExecutorKey
from caravel.worker.execution.executor_launcher import ExecutorLauncher

logger = logging.getLogger(__name__)

# The first retry is immediate: the usual cause is a template that has been evicted.
_SPAWN_RETRY_DELAYS_S = (0.0, 0.1, 0.5, 1.0, 1.0, 2.0, 4.0)
# For a fork that was paused before its greeting. A long queue looks the same, and an abandoned
# request still costs a fork, so this is long.
_SPAWN_TIMEOUT_PER_ATTEMPT_S = 30.0
# Each holds five descriptors, so they take at most an eighth of the worker's.
_OPEN_FILES_PER_IDLE_EXECUTOR = 40


class ExecutorSupply:
    """An idle executor has run tasks, and is bound to their key. A spare one has no key yet."""

    def __init__(
        self,
        settings: WorkerSettings,
        arena_descriptor: int,
        on_spawn: Callable[[ExecutorConnection], None],
    ) -> None:
        self.executors: set[ExecutorConnection] = set()  # All, whatever their state.
        self.launcher = ExecutorLauncher(settings.fork_server_path, arena_descriptor)
        self._slot_count = settings.slots
        self._max_idle_size = settings.memory_limit * limits.IDLE_EXECUTOR_MEMORY_FRACTION
        open_file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_idle_count = min(
            limits.MAX_IDLE_EXECUTOR_COUNT, open_file_limit // _OPEN_FILES_PER_IDLE_EXECUTOR
        )
        self._on_spawn = on_spawn
        self._get_time = asyncio.get_running_loop().time
        # Stacks: the executor that ran last has the warmest caches and mappings.
        self._idle_executors: dict[ExecutorKey | None, list[ExecutorConnection]] = {}
        self._spares: dict[SpawnerAddress, ExecutorConnection] = {}  # Oldest first.
        self._pending_spares: set[SpawnerAddress] = set()
        self._coroutines = CoroutineGroups()

    def close(self) -> None:
        self._coroutines.cancel_all()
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
            selected.idle_since, selected.was_checked = None, False
        return selected

    def add_idle_executor(self, executor: ExecutorConnection) -> None:
        executor.idle_since = self._get_time()
        self._idle_executors.setdefault(executor.key, []).append(executor)

    async def acquire_new_executor(self, request: SpawnerRequest) -> ExecutorConnection:
        """Return an executor that has run no task. Raises `OSError` after several attempts."""
        for attempt_count, delay_s in enumerate(_SPAWN_RETRY_DELAYS_S, 1):
            try:
                return await self._take_spare_or_spawn(request, attempt_count)
            except OSError as error:
                if delay_s:
                    logger.warning("cannot start an executor: %r", error)
                await asyncio.sleep(delay_s)
                self.launcher.forget_spawners()
        return await self._take_spare_or_spawn(request, len(_SPAWN_RETRY_DELAYS_S))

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
        executor.close()
        if executor.key is None:
            self._spares = {key: item for key, item in self._spares.items() if item is not executor}
        elif (executors := self._idle_executors.get(executor.key)) is not None:
            if executor.idle_since is not None:
                executors.remove(executor)
            if not executors:
                del self._idle_executors[executor.key]

    def remove_run_executors(self, run_id: RunId) -> None:
        for executor in [item for item in self.executors if item.exclusive_run_id == run_id]:
            if executor.idle_since is not None:
                self.remove_executor(executor)

    def evict_executors(self) -> None:
        """Bound the idle executors. One client may always keep an executor per slot."""
        executors = [executor for stack in self._idle_executors.values() for executor in stack]
        excess_count = len(self.executors) - len(self._spares) - self._slot_count
        total_size = sum([executor.memory_size for executor in executors])
        executors.sort(key=lambda executor: executor.idle_since or 0.0, reverse=True)
        while excess_count > 0 and (
            len(executors) > self._max_idle_count or total_size > self._max_idle_size
        ):
            total_size -= executors[-1].memory_size
            excess_count -= 1
            self.remove_executor(executors.pop())

    async def _take_spare_or_spawn(
        self, request: SpawnerRequest, attempt_count: int
    ) -> ExecutorConnection:
        spawner = await self.launcher.find_spawner(request)
        executor = self._spares.pop(spawner, None) or await self._spawn_executor(
            spawner, attempt_count
        )
        executor.idle_since = None
        # After the task's own executor, so that spares do not delay the tasks of a burst.
        if spawner not in self._pending_spares and spawner not in self._spares:
            self._pending_spares.add(spawner)
            self._coroutines.start_coroutine("spares", self._add_spare(spawner))
        return executor

    async def _add_spare(self, spawner: SpawnerAddress) -> None:
        with contextlib.suppress(OSError):  # The next task starts its own executor.
            executor = await self._spawn_executor(spawner, 1)
            executor.idle_since = self._get_time()
            self._spares[spawner] = executor
        self._pending_spares.remove(spawner)
        if len(self._spares) > limits.MAX_SPARE_EXECUTOR_COUNT:
            self.remove_executor(next(iter(self._spares.values())))

    async def _spawn_executor(
        self, spawner: SpawnerAddress, attempt_count: int
    ) -> ExecutorConnection:
        async with asyncio.timeout(attempt_count * _SPAWN_TIMEOUT_PER_ATTEMPT_S):
            executor = await self.launcher.spawn_executor(spawner)
        self.executors.add(executor)
        self._on_spawn(executor)
        await executor.start_reading()
        if executor.is_killed:
            raise ConnectionResetError(f"the executor with pid={executor.pid} exited at its start")
        return executor
