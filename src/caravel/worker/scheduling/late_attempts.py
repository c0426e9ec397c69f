"""Asks for second attempts of `speculative` tasks, and stops the attempts that have lost."""

import math
from collections.abc import Callable

from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.late_attempt_messages import MIN_LATE_ATTEMPT_S, LateAttempts, StopAttempt
from caravel.protocol.tasks import TaskSpec
from caravel.protocol.worker_messages import CommandResult, KeepAttempt
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import ABSENT, RUNNING, STARTING, WAITING_STATES, LocalTask

# The leader has the distribution, so this only spares it the reports that it would ignore.
REPORTED_MEAN_FACTOR = 1.5
REPORT_INTERVAL_SHARE = 0.1  # Of the attempt's duration so far.
MAX_REPORT_INTERVAL_S = 5.0
MIN_TIMER_DELAY_S = 0.02


class LateAttemptReporter:
    """It runs at ticks, so a task that ends in time costs nothing here."""

    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        placer: Placer,
    ) -> None:
        self._state = state
        self._host = host
        self._runner = runner
        self._commands = commands
        self._placer = placer
        self._next_report_times: dict[LocalTask, float] = {}
        self._has_timer = False

    def report_attempts(self) -> None:
        now, min_delay_s = self._host.get_time(), math.inf
        previous_times, self._next_report_times = self._next_report_times, {}
        reports: dict[RunId, list[tuple[int, int, float]]] = {}
        for task in self._state.slot_holders:
            if not (task.spec.template.is_speculative and task.state is RUNNING):
                continue
            spec, elapsed_s = task.spec, self._runner.get_function_time_s(task.spec)
            due_at = max(previous_times.get(task, now), now + _get_first_report_s(task) - elapsed_s)
            if due_at <= now:
                reports.setdefault(spec.run_id, []).append((spec.task_index, spec.epoch, elapsed_s))
                due_at = now + min(REPORT_INTERVAL_SHARE * elapsed_s, MAX_REPORT_INTERVAL_S)
                self._next_report_times[task] = due_at
            elif task in previous_times:
                self._next_report_times[task] = previous_times[task]
            min_delay_s = min(min_delay_s, due_at - now)
        for run_id, attempts in reports.items():
            self._host.send_to_store(get_shard_index(run_id), LateAttempts(run_id, attempts))
        if min_delay_s < HEARTBEAT_INTERVAL_S and not self._has_timer:
            self._has_timer = True
            self._host.call_later(max(min_delay_s, MIN_TIMER_DELAY_S), self._handle_timer)

    def _handle_timer(self) -> None:
        self._has_timer = False
        self.report_attempts()

    def stop_attempt(self, message: StopAttempt) -> None:
        """An attempt whose function has returned goes on, and the shard rejects its commit."""
        run = self._state.runs.get(message.run_id)
        if not (run and (task := run.tasks.get(message.task_index))):
            return
        if task.spec.epoch > message.epoch:
            return
        if task.state in WAITING_STATES:
            self._placer.remove_task(task)
        elif task.state is STARTING or self._runner.stop_task(task.spec):
            self._state.set_task_state(task, ABSENT)

    def confirm_attempt(self, spec: TaskSpec, on_answer: Callable[[bool], None]) -> None:
        """Tell `on_answer` whether the shard has made this attempt the task's only one."""

        def handle_result(_: None, result: CommandResult) -> None:
            on_answer(result.is_confirmed)

        worker_id, request_id = self._state.worker_id, self._commands.generate_request_id()
        command = KeepAttempt(worker_id, request_id, spec.run_id, spec.task_index, spec.epoch, True)
        self._commands.send_command(command, handle_result)


def _get_first_report_s(task: LocalTask) -> float:
    if task.spec.second_attempt_limit_s:
        return task.spec.second_attempt_limit_s
    mean_s = task.estimate.duration_s if task.estimate.sample_count else 0.0
    return max(MIN_LATE_ATTEMPT_S, REPORTED_MEAN_FACTOR * mean_s)
