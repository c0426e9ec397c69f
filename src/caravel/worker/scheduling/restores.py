"""Tasks whose inputs are unreachable, and the restores that they wait for."""

from collections.abc import Iterable

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import RestoreOutputs
from caravel.worker.scheduling.commands import CommandSender, ResultHandler
from caravel.worker.scheduling.tasks import LocalRun, LocalTask, TaskQueue, TaskState


class RestoreTracker:
    def __init__(
        self,
        worker_id: WorkerId,
        commands: CommandSender,
        queue: TaskQueue,
        accept_result: ResultHandler,
    ) -> None:
        self._worker_id = worker_id
        self._commands = commands
        self._queue = queue
        self._accept_result = accept_result

    def block_task(self, task: LocalTask, missing: list[OutputReference]) -> None:
        task.state = TaskState.BLOCKED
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
            command = RestoreOutputs(self._worker_id, request_id, run.run_id, outputs)
            self._commands.send_command(command, self._accept_result, run)

    def handle_outputs_moved(self, run: LocalRun, outputs: list[OutputReference]) -> None:
        for output in outputs:
            run.moved_outputs[output.task_index] = output
            for task in run.blocked_tasks.pop(output.task_index, (0, []))[1]:
                if task.state is TaskState.BLOCKED and task.missing_indices:
                    task.missing_indices.discard(output.task_index)
                    if not task.missing_indices:
                        self._queue.push(task)
