"""Keeps tasks that load data from running further ahead of their consumers than memory allows."""

import itertools
from collections.abc import Iterable

from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE, MAX_INLINE_OUTPUT_SIZE
from caravel.protocol.read_sizes import get_read_inputs
from caravel.worker.scheduling.policy import SPILL_BYTES_PER_S
from caravel.worker.scheduling.tasks import LocalRun, LocalTask

# Of the memory limit. The rest is for fetched inputs and for the outputs of consumers.
BUDGET_SHARE = 0.4
# Of the budget. A run may use this much whatever the other runs hold.
MIN_RUN_SHARE = 0.125
# Of the memory limit. Small outputs up to this total stay until their run ends.
UNBUDGETED_SHARE = 0.25
MAX_SPILLED_OUTPUTS_PER_SLOT = 4
# A slot stays busy with one output in progress and one that waits for its consumer.
PIPELINED_OUTPUTS_PER_SLOT = 2
# Of the budget. Beyond it, a deferred frontier and the tasks that follow it may add this much.
FRONTIER_WINDOW_SHARE = 0.5


def _is_deferrable(task: LocalTask) -> bool:
    """Retries and the tasks that waited for a restore are already late."""
    return not task.is_pinned and task.missing_indices is None


def _measure_earlier_outputs(task: LocalTask) -> int:
    """The outputs of tasks that are later in depth-first order may wait for `task`."""
    run, task_index = task.run, task.spec.task_index
    sizes = run.output_sizes
    if run.positions:
        position = run.get_position(task_index)
        earlier_sizes = [
            size for index, size in sizes.items() if run.get_position(index) < position
        ]
    else:
        earlier_sizes = [size for index, size in sizes.items() if index < task_index]
    return sum(earlier_sizes)


class OutputBudget:
    """Counts the outputs that a task has yet to read, and those that admitted tasks will add.

    Small ones are tracked only beyond `UNBUDGETED_SHARE`. A heartbeat then lists them, and from
    then on the shard announces their consumption. Their own tasks never wait.
    """

    def __init__(self, slot_count: int, memory_limit: int) -> None:
        self.stored_size = 0
        self.budget_size = BUDGET_SHARE * memory_limit
        self.counts_small_outputs = False
        self._slot_count = slot_count
        self._unbudgeted_size = 0
        self._max_unbudgeted_size = UNBUDGETED_SHARE * memory_limit
        self._max_uncounted_size = MAX_HEAP_OBJECT_SIZE  # Of one output.

    def admit_task(self, task: LocalTask, first_deferred_task: LocalTask | None = None) -> bool:
        """Reserve memory for the output of `task`, or return False if the task should wait."""
        run, task_index = task.run, task.spec.task_index
        size = int(task.estimate.output_size)
        if size <= self._max_uncounted_size or task_index in run.output_sizes:
            return True
        growth_size = size - sum([output.size_per_reader for output in get_read_inputs(task.spec)])
        # Thousands of deferred small outputs would run one at a time, as the run's frontier.
        may_wait = size > MAX_HEAP_OBJECT_SIZE and _is_deferrable(task)
        if growth_size > 0 and task_index != run.frontier_index and may_wait:
            if first_deferred_task and (
                run.get_position(first_deferred_task.spec.task_index) < run.get_position(task_index)
            ):
                return False
            if not self._has_capacity(task, growth_size):
                return False
        self.set_output_size(run, task_index, size)
        return True

    def admit_frontier_window(
        self, frontier: LocalTask, deferred_tasks: Iterable[LocalTask]
    ) -> list[LocalTask]:
        """Reserve memory for the first of `deferred_tasks`, which follow a deferred `frontier`.

        The run's outputs then wait for `frontier`, so none is released, and each further task would
        need a heartbeat. Every output from the frontier to a task counts against the window.
        """
        run, tasks = frontier.run, []
        start = run.get_position(frontier.spec.task_index)
        for task in itertools.islice(deferred_tasks, self._slot_count - 1):
            end, size = run.get_position(task.spec.task_index), int(task.estimate.output_size)
            sizes = [frontier.estimate.output_size, size]
            sizes += [
                stored_size
                for index, stored_size in run.output_sizes.items()
                if stored_size and start < run.get_position(index) < end
            ]
            spill_size = SPILL_BYTES_PER_S * task.estimate.duration_s
            max_size = FRONTIER_WINDOW_SHARE * self.budget_size + spill_size
            if len(sizes) > self._slot_count or sum(sizes) > max_size:
                break
            self.set_output_size(run, task.spec.task_index, size)
            tasks.append(task)
        return tasks

    def set_output_size(self, run: LocalRun, task_index: int, size: int) -> None:
        change = -run.output_sizes.pop(task_index, 0)
        if size > self._max_uncounted_size:
            counted_size = size if size > MAX_HEAP_OBJECT_SIZE else 0  # A heartbeat still lists it.
            run.output_sizes[task_index] = counted_size
            change += counted_size
        elif size > MAX_INLINE_OUTPUT_SIZE:
            self._add_unbudgeted_size(run, size)
        run.stored_size += change
        self.stored_size += change

    def release_outputs(self, run: LocalRun, task_indices: Iterable[int]) -> None:
        for task_index in task_indices:
            self.set_output_size(run, task_index, 0)

    def remove_run(self, run: LocalRun) -> None:
        self.release_outputs(run, list(run.output_sizes))
        self._add_unbudgeted_size(run, -run.unbudgeted_size)

    def _add_unbudgeted_size(self, run: LocalRun, size: int) -> None:
        run.unbudgeted_size += size
        self._unbudgeted_size += size
        self.counts_small_outputs = self._unbudgeted_size > self._max_unbudgeted_size
        self._max_uncounted_size = (
            MAX_INLINE_OUTPUT_SIZE if self.counts_small_outputs else MAX_HEAP_OBJECT_SIZE
        )

    def _has_capacity(self, task: LocalTask, growth_size: int) -> bool:
        run, estimate = task.run, task.estimate
        allowed_size = max(
            self.budget_size - (self.stored_size - run.stored_size),
            MIN_RUN_SHARE * self.budget_size,
            2 * run.required_size,  # Outputs are not spread evenly.
        )
        # Idle slots cost more than a spill that the disk completes while the tasks run. But a run
        # that fills the budget and every slot's pipeline by itself is limited by its consumers.
        concurrent_size = self._slot_count * estimate.output_size
        allowed_size += min(
            SPILL_BYTES_PER_S * estimate.duration_s,
            MAX_SPILLED_OUTPUTS_PER_SLOT * concurrent_size,
            max(self.budget_size, PIPELINED_OUTPUTS_PER_SLOT * concurrent_size, allowed_size)
            - allowed_size,
        )
        if run.stored_size + growth_size <= allowed_size:
            return True
        earlier_size = _measure_earlier_outputs(task)
        if task.spec.expected_digest is not None:  # The later outputs may all wait for a restore.
            return earlier_size + growth_size <= allowed_size
        if not earlier_size:
            # By one output only: moved tasks can arrive in descending order.
            return run.stored_size <= allowed_size
        if not any(output.task_index in run.output_sizes for output in task.spec.inputs):
            # It continues no branch, and each branch of a run could otherwise fill the budget.
            earlier_size = (earlier_size + 3 * run.stored_size) // 4
        return earlier_size + growth_size <= allowed_size
