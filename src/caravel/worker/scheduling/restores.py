"""Tasks whose inputs are unreachable, and the restores that they wait for."""

import functools
from collections.abc import Callable, Iterable

from caravel.protocol.recovery_messages import UpdateLineageCopies
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import AdoptOutputs, CommandResult, RestoreOutputs
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import BLOCKED, QUEUED, LocalRun, LocalTask

UNMOVED_OUTPUT_DELAY_S = 2.0
# No task waits for a lineage copy, so it ranks with the inputs of a large run.
LINEAGE_COPY_URGENCY_KEY = 8.0


class RestoreTracker:
    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        on_change: Callable[[], None],
    ) -> None:
        self._state = state
        self._host = host
        self._runner = runner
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
                blocked_tasks[output.task_index] = output, []
                unreported.append(key)
            blocked_tasks[output.task_index][1].append(task)
        self._report_outputs(task.run, unreported)

    def repeat_reports(self, runs: Iterable[LocalRun]) -> None:
        """Ask again after a reconnect, which may have lost an `OutputsMoved`."""
        for run in runs:
            outputs = [(index, item.generation) for index, (item, _) in run.blocked_tasks.items()]
            self._report_outputs(run, outputs)

    def probe_holders(self) -> None:
        """A holder that becomes reachable again spares the rest of a restore."""
        for run in self._state.runs.values():
            if not run.blocked_tasks:
                continue
            outputs = [output for output, _ in run.blocked_tasks.values()]
            if copies := self._runner.retain_outputs(run.run_id, outputs):
                self.adopt_outputs(run, copies)
            for output in copies:
                self._unblock_tasks(run, output.task_index)
            self._runner.prefetch_outputs(run.run_id, outputs, run.urgency_key)

    def adopt_outputs(self, run: LocalRun, outputs: list[OutputReference]) -> None:
        """Become the holder of `outputs`, which the runner has retained."""

        def count_outputs(_: None, result: CommandResult) -> None:
            for output in outputs if self._state.runs.get(run.run_id) is run else ():
                self._state.outputs.set_output_size(run, output.task_index, output.size)

        generations = [(output.task_index, output.generation) for output in outputs]
        request_id = self._commands.generate_request_id()
        command = AdoptOutputs(self._state.worker_id, request_id, run.run_id, generations)
        self._commands.send_command(command, count_outputs)

    def update_lineage_copies(self, message: UpdateLineageCopies) -> None:
        run_id, outputs = self._state.track_run(message.run_id).run_id, message.outputs
        self._runner.mark_lineage_copies(run_id, outputs, message.released_indices)
        if outputs := [output for output in outputs if output.holder != self._state.worker_id]:
            self._runner.prefetch_outputs(run_id, outputs, LINEAGE_COPY_URGENCY_KEY)

    def _report_outputs(self, run: LocalRun, outputs: list[tuple[int, int]]) -> None:
        if outputs:
            request_id = self._commands.generate_request_id()
            command = RestoreOutputs(self._state.worker_id, request_id, run.run_id, outputs)
            self._commands.send_command(command)

    def handle_outputs_moved(self, run: LocalRun, outputs: list[OutputReference]) -> None:
        for output in outputs:
            run.moved_outputs[output.task_index] = output
            report = run.blocked_tasks.get(output.task_index)
            if report is not None and report[0].generation == output.generation:
                # The restore was given up, so the holder gets time to become reachable.
                retry_holder = functools.partial(self._retry_holder, run, output.task_index)
                self._host.call_later(UNMOVED_OUTPUT_DELAY_S, retry_holder)
            else:
                if output.holder:
                    self._runner.clear_suspicion(output.holder)
                self._unblock_tasks(run, output.task_index)

    def _retry_holder(self, run: LocalRun, input_index: int) -> None:
        self._unblock_tasks(run, input_index)
        self._on_change()

    def _unblock_tasks(self, run: LocalRun, input_index: int) -> None:
        for task in run.blocked_tasks.pop(input_index, (None, []))[1]:
            if task.state is BLOCKED and task.missing_indices:
                task.missing_indices.discard(input_index)
                if not task.missing_indices:
                    self._state.set_task_state(task, QUEUED)
