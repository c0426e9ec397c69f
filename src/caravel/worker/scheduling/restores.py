"""Tasks whose inputs are unreachable, and the restores that they wait for."""

import functools
from collections.abc import Callable, Iterable

from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import RestoreOutputs
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import BLOCKED, QUEUED, LocalRun, LocalTask

UNMOVED_OUTPUT_DELAY_S = 2.0


class RestoreTracker:
    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        commands: CommandSender,
        on_change: Callable[[], None],
    ) -> None:
        self._state = state
        self._host = host
        self._commands = commands
        self._on_change = on_change

    def block_task(self, task: LocalTask, missing: list[OutputReference]) -> None:
        self._state.set_task_state(task, BLOCKED)
        # A second loss suggests a partition, which may hide the restored input from other workers.
        task.is_pinned |= any(output.generation for output in missing)
        task.missing_indices = {output.task_index for output in missing}
        blocked_tasks = task.run.blocked_tasks
        unreported = []
        for output in missing:
            key = output.task_index, output.generation
            if output.task_index not in blocked_tasks:
                blocked_tasks[output.task_index] = output.generation, []
                unreported.append(key)
            blocked_tasks[output.task_index][1].append(task)
        self._report_outputs(task.run, unreported)

    def repeat_reports(self, runs: Iterable[LocalRun]) -> None:
        """Ask again after a reconnect, which may have lost an `OutputsMoved`."""
        for run in runs:
            outputs = [(index, generation) for index, (generation, _) in run.blocked_tasks.items()]
            self._report_outputs(run, outputs)

    def _report_outputs(self, run: LocalRun, outputs: list[tuple[int, int]]) -> None:
        if outputs:
            request_id = self._commands.generate_request_id()
            command = RestoreOutputs(self._state.worker_id, request_id, run.run_id, outputs)
            self._commands.send_command(command)

    def handle_outputs_moved(self, run: LocalRun, outputs: list[OutputReference]) -> None:
        for output in outputs:
            run.moved_outputs[output.task_index] = output
            report = run.blocked_tasks.get(output.task_index)
            if report is not None and report[0] == output.generation:
                # The restore was given up, so the holder gets time to become reachable.
                retry_holder = functools.partial(self._retry_holder, run, output.task_index)
                self._host.call_later(UNMOVED_OUTPUT_DELAY_S, retry_holder)
            else:
                self._unblock_tasks(run, output.task_index)

    def _retry_holder(self, run: LocalRun, input_index: int) -> None:
        self._unblock_tasks(run, input_index)
        self._on_change()

    def _unblock_tasks(self, run: LocalRun, input_index: int) -> None:
        for task in run.blocked_tasks.pop(input_index, (0, []))[1]:
            if task.state is BLOCKED and task.missing_indices:
                task.missing_indices.discard(input_index)
                if not task.missing_indices:
                    self._state.set_task_state(task, QUEUED)
