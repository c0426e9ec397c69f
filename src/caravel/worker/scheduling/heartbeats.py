"""Compares what each shard records with what the worker holds. This repairs every lost message."""

import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.limits import (
    MAX_HANDED_OVER_OUTPUT_COUNT,
    MAX_HEARTBEAT_RUN_COUNT,
    POLLED_SHARD_COUNT,
)
from caravel.protocol.placement import TaskHandle
from caravel.protocol.tasks import TaskSpec
from caravel.protocol.worker_messages import Heartbeat, Ownership, RequestOffer, RunOwnership
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import LoadReporter
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.suspension_policy import measure_executed_s
from caravel.worker.scheduling.tasks import LocalRun

HEARTBEAT_INTERVAL_S = 0.7
BUSY_HEARTBEAT_INTERVAL_S = 2.0
IDLE_HEARTBEAT_INTERVAL_S = 9.0
# Without a standby connection, an idle worker notices a silent leader only at its next heartbeat.
PEER_RETURN_TIMEOUT_S = IDLE_HEARTBEAT_INTERVAL_S + 3.0
EXTRA_HEARTBEAT_DELAY_S = 0.15
# Below this share of the memory limit, the objects of finished runs can wait for a later reply.
NEGLIGIBLE_MEMORY_SHARE = 1 / 16
# A command this recent shows the leader that the worker is alive, as a heartbeat would.
RECENT_COMMAND_AGE_S = 0.5
# A leader may have suspected a worker whose heartbeat or whose tick is this late.
MAX_LATENESS_S = 1.2
STARVED_LATENESS_S = 0.25
OUTPUT_AUDIT_INTERVAL_S = 2.0
# The urgency key of a run falls fast near its end, and only a reply tells its last queued tasks.
KEY_LIFETIME_S = 0.3


@dataclass(slots=True)
class _ShardState:
    last_sent_at: float = -math.inf
    due_at: float = math.inf  # From then on, the next command carries a heartbeat.
    is_new_connection: bool = True
    is_awaiting_reply: bool = False
    can_confirm_drain: bool = False  # By the reply to the last heartbeat.
    has_stale_report: bool = False  # Of resources. It is corrected once the worker has no run.
    has_extra_heartbeat: bool = False
    is_drained: bool = False
    peer_return_deadline: float = -math.inf  # Until then, the leader may lack idle workers.
    idle_factor: int = 1  # Of the last heartbeat.
    sent_count: int = 0  # Of the heartbeats to all shards, up to this shard's last.


class HeartbeatExchange:
    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        placer: Placer,
        loads: LoadReporter,
    ) -> None:
        self.tick_overdue_at = math.inf
        self._state = state
        self._host = host
        self._runner = runner
        self._commands = commands
        self._placer = placer
        self._loads = loads
        self._shards: dict[int, _ShardState] = {}
        # Each has the number of heartbeats that had been sent before it was requested.
        self._confirmations: list[tuple[int, TaskSpec, Callable[[bool], None]]] = []
        self._sent_count = 0
        self._resumed_at = -math.inf
        self._is_starved = False
        commands.on_send = self._append_due_heartbeat

    def is_drained(self) -> bool:
        runs_by_shard = self._state.runs_by_shard
        return all(
            shard.is_drained for index, shard in self._shards.items() if runs_by_shard[index]
        )

    def handle_connect(self, shard_index: int) -> None:
        """The caller sends the connection's first heartbeat, after all repeated commands."""
        self._state.set_shard_suspended(shard_index, True)
        self._loads.add_shard(shard_index)
        previous = self._shards.get(shard_index) or _ShardState()
        deadline = previous.peer_return_deadline
        has_unanswered_message = previous.is_awaiting_reply or self._commands.pending
        if has_unanswered_message and not previous.is_new_connection:
            deadline = self._host.get_time() + PEER_RETURN_TIMEOUT_S
        self._shards[shard_index] = _ShardState(peer_return_deadline=deadline)

    def check_ownership(self, spec: TaskSpec, on_answer: Callable[[bool], None]) -> None:
        """Tell `on_answer` whether this worker owns the task. A run's end calls nothing."""
        self._confirmations.append((self._sent_count, spec, on_answer))
        if (shard_index := get_shard_index(spec.run_id)) in self._shards:
            self.send_heartbeat(shard_index)

    def _resolve_confirmations(self, shard: _ShardState, ownership: Ownership) -> bool:
        """Return whether one was requested after the heartbeat of `ownership`."""
        needs_heartbeat = False
        reports = {report.summary.run_id: report for report in ownership.runs}
        confirmations, self._confirmations = self._confirmations, []
        for confirmation in confirmations:
            earlier_count, spec, on_answer = confirmation
            is_owner = None  # A leader that releases a worker answers its last heartbeat again.
            if (report := reports.get(spec.run_id)) and earlier_count < shard.sent_count:
                answers = report.is_owner_by_index
                is_owner = answers is None or answers.get(spec.task_index)
            if is_owner is not None:
                on_answer(is_owner)
            elif spec.run_id in self._state.runs:
                self._confirmations.append(confirmation)
                needs_heartbeat |= report is not None
        return needs_heartbeat

    def handle_pause(self) -> None:
        """Start no task until its shard confirms that it has not gone to another worker."""
        self._resumed_at = self._host.get_time()
        self.tick_overdue_at = self._resumed_at + HEARTBEAT_INTERVAL_S + MAX_LATENESS_S
        for shard_index in self._shards:
            self._state.set_shard_suspended(shard_index, True)
            self.send_heartbeat(shard_index)

    def send_due_heartbeats(self) -> None:
        state, now = self._state, self._host.get_time()
        self._is_starved = now > self.tick_overdue_at - MAX_LATENESS_S + STARVED_LATENESS_S
        if now > self.tick_overdue_at:
            self.handle_pause()
        self.tick_overdue_at = now + HEARTBEAT_INTERVAL_S + MAX_LATENESS_S
        # A reply reorders the queue, and frees the memory of finished runs.
        needs_reply = (
            state.queue.task_count
            or self._runner.get_memory_size() > NEGLIGIBLE_MEMORY_SHARE * state.memory_limit
        )
        # A worker's polls do not grow with the number of shards, and leaders allow for that.
        active_shard_count = sum(map(bool, state.runs_by_shard.values()))
        skipped_tick_count = max(active_shard_count - 1, 0) // POLLED_SHARD_COUNT
        poll_age_s = RECENT_COMMAND_AGE_S + skipped_tick_count * HEARTBEAT_INTERVAL_S
        due_age_s = poll_age_s if needs_reply else max(poll_age_s, BUSY_HEARTBEAT_INTERVAL_S)
        for index, shard in self._shards.items():
            age_s, shard.due_at = now - shard.last_sent_at, shard.last_sent_at + due_age_s
            if shard.is_awaiting_reply and age_s > MAX_LATENESS_S:
                state.set_shard_suspended(index, True)
            silence_s = min(now - self._commands.last_send_times[index], age_s)
            if (
                (silence_s >= poll_age_s and state.runs_by_shard[index])
                or (
                    (silence_s >= RECENT_COMMAND_AGE_S or self._is_starved)
                    and state.task_counts[index]
                )
                or state.is_draining
                or age_s > IDLE_HEARTBEAT_INTERVAL_S * shard.idle_factor
                or (shard.has_stale_report and not state.runs)
            ):
                self.send_heartbeat(index)

    def _append_due_heartbeat(self, shard_index: int, now: float) -> None:
        """A heartbeat that follows a command shares its packet, and so does the reply."""
        if (shard := self._shards.get(shard_index)) is None or shard.is_new_connection:
            return
        if now >= shard.due_at or (
            now >= shard.last_sent_at + KEY_LIFETIME_S and self._has_queued_run(shard_index)
        ):
            self.send_heartbeat(shard_index, includes_load=False)

    def _has_queued_run(self, shard_index: int) -> bool:
        return any(run.shard_index == shard_index for run in self._state.queue.first_runs)

    def send_heartbeat(self, shard_index: int, includes_load: bool = True) -> None:
        state, shard = self._state, self._shards[shard_index]
        if shard.is_awaiting_reply:  # A second request would only slow a slow leader further.
            return
        shard.last_sent_at, shard.has_stale_report = self._host.get_time(), False
        shard.is_awaiting_reply, shard.due_at = True, math.inf
        shard.sent_count = self._sent_count = self._sent_count + 1
        # The reply can overtake a pending command, and so omit the outputs that it adopts.
        shard.can_confirm_drain = state.is_draining and not self._commands.pending
        is_complete = shard.is_new_connection or state.is_draining
        runs = self._select_runs(shard_index, is_complete)
        busy_slot_count = state.slot_count - state.free_slot_count
        if includes_load:
            self._loads.send_load(shard_index)
        elif state.reporting_slot_count:  # It follows a commit, when a slot is between two tasks.
            busy_slot_count = min(busy_slot_count + state.reporting_slot_count, state.slot_count)
            shard.has_stale_report = True
        heartbeat = Heartbeat(
            [run.run_id for run in runs],
            busy_slot_count=busy_slot_count,
            queued_task_count=state.queue.task_count
            + state.resources.task_count
            + sum(map(len, state.deferred_tasks.values())),
            memory_size=self._runner.get_memory_size(),
            is_draining=state.is_draining,
            is_complete=is_complete,
            is_starved=self._is_starved,
            audited_run_ids=[run.run_id for run in runs if run.mismatch_count > 1],
            deferred_run_ids=[run.run_id for run in runs if run in state.deferred_tasks],
            running_times=[
                (task.run.run_id, task.estimate.template_index, elapsed_s)
                for task in (*state.slot_holders, *state.suspended_tasks)
                if task.run.shard_index == shard_index
                and (elapsed_s := measure_executed_s(task, shard.last_sent_at))
                > HEARTBEAT_INTERVAL_S
            ],
            held_outputs=self._list_held_outputs(runs, is_complete),
            installing_run_ids=[
                run.run_id for run in state.installing_runs if run.shard_index == shard_index
            ],
            running_task_count=sum([x.run.shard_index == shard_index for x in state.slot_holders]),
            busy_resources=state.resources.list_busy_resources(),
        )
        shard.idle_factor = self._loads.subsets.compute_idle_factor(shard_index)
        heartbeat.idle_factor = shard.idle_factor
        for _, spec, _ in self._confirmations:
            if get_shard_index(spec.run_id) == shard_index:
                heartbeat.checked_tasks.setdefault(spec.run_id, []).append(spec.task_index)
                if (run := state.runs.get(spec.run_id)) and (
                    task := run.tasks.get(spec.task_index)
                ):
                    heartbeat.requested_upload_size += task.requested_upload_size
        self._host.send_to_store(shard_index, heartbeat)

    def _list_held_outputs(self, runs: list[LocalRun], is_complete: bool) -> dict[RunId, list[int]]:
        """A lost notice, a lost commit race or a new holder would otherwise leak the budget."""
        now, held_outputs = self._host.get_time(), {}
        for run in runs:
            if run.output_sizes and (is_complete or now >= run.next_output_audit_at):
                run.next_output_audit_at = now + OUTPUT_AUDIT_INTERVAL_S
                held_outputs[run.run_id] = list(run.output_sizes.keys() - run.tasks.keys())
        return held_outputs

    def _select_runs(self, shard_index: int, is_complete: bool) -> list[LocalRun]:
        """Return the runs that use slots now or next, and the others in turn."""
        state, runs = self._state, self._state.runs_by_shard[shard_index]
        if is_complete or len(runs) <= MAX_HEARTBEAT_RUN_COUNT:
            return list(runs.values())
        selected = [task.run for task in state.slot_holders]
        for source in (state.queue.iterate_runs(), state.deferred_tasks, runs.values()):
            selected += itertools.islice(source, MAX_HEARTBEAT_RUN_COUNT)
        selected = [run for run in dict.fromkeys(selected) if run.shard_index == shard_index]
        for run in selected:
            runs.move_to_end(run.run_id)
        return selected

    def handle_ownership(self, shard_index: int, ownership: Ownership) -> None:
        state, shard = self._state, self._shards[shard_index]
        shard.is_awaiting_reply = shard.is_new_connection = False
        state.upload_allowances[shard_index] = ownership.upload_allowance
        state.max_upload_request_sizes[shard_index] = ownership.max_upload_request_size
        state.has_peers = ownership.has_peers
        self._loads.update_subsets(shard_index, ownership.worker_count)
        for run_id in ownership.finished_run_ids:
            if run := state.runs.get(run_id):
                self._runner.release_run(run_id)
                state.remove_run(run)
                shard.has_stale_report = True
        is_unconfirmed = bool(self._confirmations) and self._resolve_confirmations(shard, ownership)
        has_mismatch = any(list(map(self._reconcile_run, ownership.runs)))
        is_alone = not ownership.has_peers and self._host.get_time() >= shard.peer_return_deadline
        shard.is_drained = (state.is_draining and is_alone) or (
            shard.can_confirm_drain
            and not self._holds_needed_output(ownership)
            and not any(report.task_count for report in ownership.runs)
        )
        is_outdated = shard.last_sent_at < self._resumed_at
        if not is_outdated:
            state.set_shard_suspended(shard_index, False)
        if (
            is_outdated
            or is_unconfirmed
            or len(ownership.finished_run_ids) >= MAX_HEARTBEAT_RUN_COUNT // 2
        ):
            self.send_heartbeat(shard_index)
        elif (has_mismatch or state.is_draining) and not shard.has_extra_heartbeat:
            shard.has_extra_heartbeat = True
            send_heartbeat = functools.partial(self._send_extra_heartbeat, shard_index)
            self._host.call_later(EXTRA_HEARTBEAT_DELAY_S, send_heartbeat)

    def _holds_needed_output(self, ownership: Ownership) -> bool:
        """No peer can adopt a lost output, and its reader may wait for this worker's successor."""
        outputs = ownership.needed_outputs
        return sum(map(len, outputs.values())) >= MAX_HANDED_OVER_OUTPUT_COUNT or any(
            itertools.starmap(self._runner.retain_outputs, outputs.items())
        )

    def _send_extra_heartbeat(self, shard_index: int) -> None:
        self._shards[shard_index].has_extra_heartbeat = False
        self.send_heartbeat(shard_index)

    def _reconcile_run(self, report: RunOwnership) -> bool:
        """Return whether the shard's record has repeatedly differed from the tasks held here."""
        run = self._state.update_run(report.summary)
        if need := report.memory_need:
            run.frontier_index, run.required_size = need.frontier_index, need.required_size
        if report.handles is not None:
            run.mismatch_count = 0
            self._reconcile_tasks(run, report.handles)
        elif report.task_count - report.delegated_count == len(run.tasks):
            run.mismatch_count = 0
        else:
            run.mismatch_count += 1
        return run.mismatch_count > 1

    def _reconcile_tasks(self, run: LocalRun, handles: list[TaskHandle]) -> None:
        epochs = {handle.task_index: handle.epoch for handle in handles}
        for task in run.list_waiting_tasks():
            if epochs.get(task.spec.task_index) != task.spec.epoch:
                self._placer.remove_task(task)
        if tasks := [(index, epoch) for index, epoch in epochs.items() if index not in run.tasks]:
            self._host.send_to_store(run.shard_index, RequestOffer(run.run_id, tasks))
