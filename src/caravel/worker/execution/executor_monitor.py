"""Ends executors that are paused, deadlocked, using CPU time while idle, or idle for long."""

import asyncio
from collections.abc import Callable

from caravel.executor.process_status import read_process_status
from caravel.protocol.limits import EXECUTOR_IDLE_TIMEOUT_S
from caravel.worker.execution.executor_connection import ExecutorConnection
from caravel.worker.execution.executor_supply import ExecutorSupply

_CHECK_INTERVAL_S = 1.0
_MAX_IDLE_CPU_S = 0.05 * _CHECK_INTERVAL_S
# The threads of OpenMP and OpenBLAS spin for a short time after their last job.
_MAX_SPIN_DURATION_S = 0.5


class ExecutorMonitor:
    def __init__(
        self,
        supply: ExecutorSupply,
        on_pause: Callable[[ExecutorConnection], None],
        on_deadlock: Callable[[ExecutorConnection], None],
    ) -> None:
        self._supply = supply
        self._on_pause = on_pause
        self._on_deadlock = on_deadlock
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._checked_at = 0.0

    def start(self) -> None:
        """The checks end by themselves when no executor is left."""
        if self._timer is None:
            self._timer = self._loop.call_later(_CHECK_INTERVAL_S, self._check_executors)

    def _check_executors(self) -> None:
        self._timer = None
        now = self._loop.time()
        for executor in list(self._supply.executors):
            if executor.is_killed:
                continue
            if executor.is_suspended:
                executor.pause_detector.reset()
                executor.fork_deadlock_detector.reset()
            elif executor.idle_since is None:
                # Most tasks end before their second check, and so cause no system call.
                if executor.was_checked and executor.pause_detector.check_process():
                    self.report_pause(executor)
                elif not (executor.was_checked and executor.has_threads):
                    executor.fork_deadlock_detector.reset()
                elif executor.fork_deadlock_detector.check_process():
                    self._report_deadlock(executor)
                executor.was_checked = True
            elif now - executor.idle_since > EXECUTOR_IDLE_TIMEOUT_S or (
                executor.has_threads and self._is_using_cpu(executor, executor.idle_since)
            ):
                self._supply.remove_executor(executor)
        self._checked_at = now
        self._supply.evict_executors()
        if self._supply.executors:
            self.start()

    def _is_using_cpu(self, executor: ExecutorConnection, idle_since: float) -> bool:
        previous_cpu_s, executor.cpu_s = executor.cpu_s, read_process_status(executor.pid).cpu_s
        was_idle = idle_since + _MAX_SPIN_DURATION_S < self._checked_at
        return was_idle and executor.cpu_s - previous_cpu_s > _MAX_IDLE_CPU_S

    def _report_deadlock(self, blocked_executor: ExecutorConnection) -> None:
        # The task's next attempt needs an executor without threads.
        for executor in list(self._supply.executors):
            is_similar = executor.key == blocked_executor.key and executor.has_threads
            if is_similar and executor.idle_since is not None:
                self._supply.remove_executor(executor)
        self._on_deadlock(blocked_executor)

    def report_pause(self, paused_executor: ExecutorConnection) -> None:
        # Otherwise its task could go to each of the other paused executors in turn.
        for executor in list(self._supply.executors):
            if executor.idle_since is not None and read_process_status(executor.pid).is_stopped:
                self._supply.remove_executor(executor)
        self._on_pause(paused_executor)
