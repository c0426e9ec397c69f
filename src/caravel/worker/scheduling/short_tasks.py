"""Runs several short tasks in one slot, because waking an executor costs more than such a task."""

from collections.abc import Callable, Iterator

from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE, MAX_SHORT_TEMPLATE_COUNT
from caravel.protocol.tasks import TaskOutput, TaskSpec
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import BATCHED, FETCHING, RUNNING, LocalTask

MAX_SHORT_DURATION_S = 0.0002


class ShortTaskBatcher:
    """A task is short if the last one of its function was. The runner corrects a wrong estimate."""

    def __init__(
        self, state: WorkerState, host: SchedulerHost, runner: Runner, on_change: Callable[[], None]
    ) -> None:
        self.function_ids: set[BlobId] = set()
        self._state = state
        self._host = host
        self._runner = runner
        self._on_change = on_change
        self.is_deferred = self._is_resuming = False

    def record_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        """A log or a large output would end a batch."""
        if (
            output.duration_s > MAX_SHORT_DURATION_S
            or output.log_text
            or output.size > MAX_HEAP_OBJECT_SIZE
        ):
            if self.function_ids:
                self.function_ids.discard(spec.template.function_blob_id)
        elif spec.template.function_blob_id not in self.function_ids:
            if len(self.function_ids) >= MAX_SHORT_TEMPLATE_COUNT:
                self.function_ids.clear()
            self.function_ids.add(spec.template.function_blob_id)

    def defer_start(self) -> bool:
        """Return whether `on_change` follows, after the other events of this loop iteration."""
        if not self.is_deferred and not self._is_resuming:
            task = self._state.queue.get_first_task()
            if task and self._is_short(task):
                self.is_deferred = True
                self._host.call_later(0, self._resume_start)
        return self.is_deferred

    def start_batch(self) -> bool:
        """Execute the short tasks at the head of the queue in one slot, or return False."""
        state, tasks = self._state, []
        if not (first_task := state.queue.get_first_task()) or not self._is_short(first_task):
            return False

        def iterate_specs() -> Iterator[TaskSpec]:
            for task in state.queue.iterate_tasks():
                if not self._is_short(task):
                    return
                run = task.run
                if run is not first_task.run and (run.max_slots or first_task.run.max_slots):
                    return  # The slot counts against the quota of one run.
                if state.outputs.counts_small_outputs and not state.admit_task_in_order(task):
                    return
                tasks.append(task)
                yield task.spec

        started_count = self._runner.execute_batch(iterate_specs())
        for task in tasks[:started_count]:
            state.set_task_state(task, BATCHED)
        if started_count:
            first_task.started_at = self._host.get_time()
            state.set_task_state(first_task, RUNNING)
        return started_count > 0

    def _is_short(self, task: LocalTask) -> bool:
        spec = task.spec
        return (
            spec.template.function_blob_id in self.function_ids
            and task.cpu_count == 1
            and not spec.template.memory_size
            and task.state is not FETCHING
            and not (spec.must_claim_start or spec.is_isolated or spec.second_attempt_limit_s)
        )

    def _resume_start(self) -> None:
        self.is_deferred, self._is_resuming = False, True
        self._on_change()
        self._is_resuming = False
