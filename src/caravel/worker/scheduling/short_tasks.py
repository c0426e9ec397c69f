"""Runs several short tasks in one slot, because waking an executor costs more than such a task."""

from collections.abc import Callable, Iterator

from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE, MAX_SHORT_TEMPLATE_COUNT
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import TaskOutput, TaskSpec
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.tasks import LocalTask, TaskQueue, TaskState

MAX_SHORT_DURATION_S = 0.0002


class ShortTaskBatcher:
    """A task is short if the last one of its template was. The runner corrects a wrong estimate."""

    def __init__(
        self, host: SchedulerHost, runner: Runner, queue: TaskQueue, on_change: Callable[[], None]
    ) -> None:
        self.templates: set[TaskTemplate] = set()
        self._host = host
        self._runner = runner
        self._queue = queue
        self._on_change = on_change
        self._is_deferred = self._is_resuming = False

    def record_output(self, spec: TaskSpec, output: TaskOutput) -> bool:
        """Return whether the task was short. A log or a large output would end a batch."""
        if (
            output.duration_s > MAX_SHORT_DURATION_S
            or output.log_text
            or output.size > MAX_HEAP_OBJECT_SIZE
        ):
            if self.templates:
                self.templates.discard(spec.template)
            return False
        if len(self.templates) >= MAX_SHORT_TEMPLATE_COUNT:
            self.templates.clear()
        self.templates.add(spec.template)
        return True

    def defer_start(self) -> bool:
        """Return whether `on_change` follows, after the other events of this loop iteration."""
        if not self._is_deferred and not self._is_resuming and self._has_short_task():
            self._is_deferred = True
            self._host.call_later(0, self._resume_start)
        return self._is_deferred

    def start_batch(self, first_task: LocalTask) -> bool:
        """Execute `first_task` and the short tasks that are next in the queue, or return False."""
        spec = first_task.spec
        if spec.is_isolated or not self._has_short_task() or spec.template not in self.templates:
            return False
        tasks = [first_task]

        def pop_specs() -> Iterator[TaskSpec]:
            yield spec
            while self._has_short_task():
                task = self._queue.pop()
                task.state = TaskState.RUNNING
                tasks.append(task)
                yield task.spec

        started_count = self._runner.execute_batch(pop_specs())
        for task in tasks[max(started_count, 1) :]:
            self._queue.push(task)
        return started_count > 0

    def _has_short_task(self) -> bool:
        if not self._queue.entries:
            return False
        spec = self._queue.peek().spec
        return spec.template in self.templates and not spec.is_isolated

    def _resume_start(self) -> None:
        self._is_deferred, self._is_resuming = False, True
        self._on_change()
        self._is_resuming = False
