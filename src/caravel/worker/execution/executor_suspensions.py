"""Suspends and resumes the executions of one worker, and measures for how long."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from caravel.configuration.machine_capacity import measure_available_memory
from caravel.protocol.limits import GIB
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.process_groups import (
    NotSuspendableError,
    continue_process_group,
    measure_private_size,
    stop_process_group,
)

logger = logging.getLogger(__name__)

# An urgent task is assumed to need a slot's share of the memory limit, up to this size.
_MAX_ASSUMED_SIZE = GIB

ExecutionT = TypeVar("ExecutionT", bound=Execution)


def measure_suspended_s(
    execution: Execution, start_time: float = 0.0, end_time: float = math.inf
) -> float:
    """Return the suspended part of an interval of Unix time."""
    return sum(
        max(min(resumed_at, end_time) - max(stopped_at, start_time), 0.0)
        for stopped_at, resumed_at in execution.suspensions or ()
    )


class ExecutorSuspensions(Generic[ExecutionT]):
    def __init__(self, memory_share: int, on_result: Callable[[ExecutionT, bool], None]) -> None:
        """`on_result` is called as `RunnerListener.handle_suspension` is."""
        self.suspension_count = self.refusal_count = 0
        self._stop_times: dict[ExecutionT, float] = {}  # Unix times, of the suspended executions.
        self._min_slot_size = min(memory_share, _MAX_ASSUMED_SIZE)
        self._reserved_sizes: dict[ExecutionT, int] = {}
        self._on_result = on_result
        self._stops: dict[ExecutionT, asyncio.Task[None]] = {}  # Those and the stopping ones.

    def is_affected(self, execution: ExecutionT) -> bool:
        return execution in self._stops

    def suspend_execution(self, execution: ExecutionT) -> None:
        if execution not in self._stops:
            self._stops[execution] = asyncio.create_task(self._stop_executor(execution))

    def resume_execution(self, execution: ExecutionT) -> None:
        """Undo `suspend_execution`, with no event. Call it before the execution is detached."""
        if (stop := self._stops.pop(execution, None)) is None:
            return
        self._reserved_sizes.pop(execution, None)
        if stop is not asyncio.current_task():
            stop.cancel()
        if execution.executor is not None and not execution.executor.is_killed:
            continue_process_group(execution.executor.pid)
            execution.executor.is_suspended = False
        if (stopped_at := self._stop_times.pop(execution, None)) is not None:
            execution.suspensions = execution.suspensions or []
            execution.suspensions.append((stopped_at, resumed_at := time.time()))
            execution.function_started_at += resumed_at - stopped_at
            if execution.timer is not None:
                execution.timer.resume()

    def revoke_suspension(self, execution: ExecutionT) -> None:
        """Continue an executor that is stopping or stopped, and report that it runs."""
        self.resume_execution(execution)
        self._on_result(execution, False)

    async def _stop_executor(self, execution: ExecutionT) -> None:
        executor = execution.executor
        assert executor is not None
        try:
            self._reserve_memory(execution, executor.pid)
            executor.is_suspended = True
            await stop_process_group(executor.pid)
        except (NotSuspendableError, OSError) as error:
            spec = execution.spec
            logger.debug("task %d of %s is not suspended: %s", spec.task_index, spec.run_id, error)
            self.refusal_count += 1
            self.revoke_suspension(execution)
            return
        self.suspension_count += 1
        self._stop_times[execution] = time.time()
        if execution.timer is not None:
            execution.timer.pause()
        self._on_result(execution, True)

    def _reserve_memory(self, execution: ExecutionT, pid: int) -> None:
        """Each suspended task's slots must have room for another task of its size."""
        min_size = execution.spec.template.cpu_count * self._min_slot_size
        self._reserved_sizes[execution] = max(measure_private_size(pid), min_size)
        required_size = sum(self._reserved_sizes.values())
        if (available_size := measure_available_memory()) < required_size:
            raise NotSuspendableError(f"{available_size=} is less than {required_size=}")
