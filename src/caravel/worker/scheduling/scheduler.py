"""The entry point for all events of a worker's scheduler."""

from collections.abc import Callable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.late_attempt_messages import StopAttempt
from caravel.protocol.quotas import SlotGrant
from caravel.protocol.recovery_messages import ListOutputs, StoredOutputs, UpdateLineageCopies
from caravel.protocol.tasks import OutputReference, TaskOutput
from caravel.protocol.worker_messages import (
    CommandResult,
    FinishSave,
    HoldersSuspected,
    JoinInputsCommitted,
    JoinOpened,
    Offer,
    OutputsConsumed,
    OutputsMoved,
    Ownership,
    PeerLoads,
    PreparedPeers,
    RequestHeartbeat,
    ResourcePeers,
    StoreToWorker,
)
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.hand_overs import HandOvers
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S, HeartbeatExchange
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.installs import Installer, PackageInstalls
from caravel.worker.scheduling.late_attempts import LateAttemptReporter
from caravel.worker.scheduling.late_starts import LateStarts
from caravel.worker.scheduling.loads import LoadReporter
from caravel.worker.scheduling.moves import TaskMover
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.resource_moves import ResourceMover
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState

# While tasks wait for memory, the worker asks for their runs' needs and for peers, with backoff.
MIN_POLL_DELAY_S = 0.1
MIN_IDLE_POLL_DELAY_S = 0.01


class Scheduler:
    """The runner reports to `dispatcher`. The host calls `handle_tick` each heartbeat interval."""

    def __init__(
        self,
        worker_id: WorkerId,
        slot_count: int,
        memory_limit: int,
        host: SchedulerHost,
        runner: Runner,
    ) -> None:
        state = self.state = WorkerState(worker_id, slot_count, memory_limit)
        self.placer = Placer(state, host, runner)
        mover = self._mover = TaskMover(state, host, self.placer)
        self._loads = LoadReporter(state, host, runner.get_link_rate, mover.build_move_request)
        self.send_load = self._loads.send_load
        commands = self._commands = CommandSender(host, self._loads)
        self.dispatcher = Dispatcher(state, host, runner, commands, self.placer, self._advance)
        self._late_starts = LateStarts(state, host, runner, mover)
        self._late_attempts = LateAttemptReporter(state, host, runner, commands, self.placer)
        self.dispatcher.confirm_attempt = self._late_attempts.confirm_attempt
        self._resource_mover = ResourceMover(state, host, self.placer)
        self._host = host
        self._runner = runner
        self._heartbeats = HeartbeatExchange(
            state, host, runner, commands, self.placer, self._loads
        )
        self.dispatcher.check_ownership = self._heartbeats.check_ownership
        self._has_poll_timer = False

    def set_installer(self, installer: Installer) -> None:
        installs = PackageInstalls(
            self.state, self._host, installer, self._commands, self.dispatcher, self._advance
        )
        self.placer.on_task_added = installs.admit_task

    def handle_store_connect(self, shard_index: int) -> None:
        self._heartbeats.handle_connect(shard_index)
        self.dispatcher.quotas.handle_connect(shard_index)
        self._commands.resend_commands(shard_index)
        # A command may append a heartbeat, which reorders `runs_by_shard`.
        runs = list(self.state.runs_by_shard[shard_index].values())
        self.dispatcher.restores.repeat_reports(runs)
        for run in runs:  # A new leader knows no collectors.
            self.state.collections.remove_run(run.run_id)
        self._heartbeats.send_heartbeat(shard_index)

    def handle_store_message(self, shard_index: int, message: StoreToWorker) -> None:
        if type(message) is CommandResult:
            if message.request_id < 0:
                self.placer.accept_delegation(message)
                self._loads.record_delegation(shard_index, len(message.specs))
            else:
                self._commands.handle_result(message)
            self._advance()
            if message.summary and not self.dispatcher.short_tasks.is_deferred:
                self._loads.request_move(shard_index, message.summary.urgency_key)
            return
        elif type(message) is OutputsConsumed:
            self._runner.mark_consumed(message.run_id, message.task_indices)
            if run := self.state.runs.get(message.run_id):
                self.state.outputs.release_outputs(run, message.task_indices)
            if not self.state.deferred_tasks:
                return
        elif type(message) is JoinInputsCommitted:
            self.dispatcher.inputs.handle_join_inputs(message)
            self._loads.announce_link_backlog()
        elif type(message) is Ownership:
            self._heartbeats.handle_ownership(shard_index, message)
            if self.state.is_draining:
                now = self._host.get_time()
                for hand_over in self._hand_overs.assign_outputs(shard_index, message, now):
                    self._host.send_to_store(shard_index, hand_over)
            self._mover.move_deferred_tasks(message.loads)
        elif type(message) is SlotGrant:
            self.dispatcher.quotas.handle_grant(message)
        elif type(message) is PeerLoads:
            if self._mover.move_waiting_tasks(shard_index, message.loads):
                self._loads.send_load(shard_index)
        elif type(message) is PreparedPeers:
            self._late_starts.handle_peers(message)
        elif type(message) is StopAttempt:
            self._late_attempts.stop_attempt(message)
        elif type(message) is ResourcePeers:
            self._resource_mover.handle_peers(message)
            self._loads.send_load(shard_index)
        elif type(message) is Offer:
            self.placer.place_offer(message)
        elif type(message) is HoldersSuspected:
            self.dispatcher.inputs.fetch_lost_inputs(shard_index, message.worker_ids)
        elif type(message) is RequestHeartbeat:
            self._heartbeats.send_heartbeat(shard_index)
        elif type(message) is JoinOpened:
            self.placer.choose_collector(message)
        elif type(message) is ListOutputs:
            fingerprints = self._runner.list_fingerprints(message.run_id)
            reply = StoredOutputs(message.run_id, message.request_id, fingerprints)
            self._host.send_to_store(shard_index, reply)
        elif type(message) is UpdateLineageCopies:
            self.dispatcher.restores.update_lineage_copies(message)
        elif type(message) is OutputsMoved and (run := self.state.runs.get(message.run_id)):
            self.dispatcher.restores.handle_outputs_moved(run, message.outputs)
        self._advance()

    def handle_tick(self) -> None:
        self.dispatcher.expire_states()
        self.dispatcher.restores.probe_holders()
        self._heartbeats.send_due_heartbeats()
        self._loads.announce_offers()
        self._loads.correct_steady_reports()
        self._late_starts.request_peers()
        self._late_attempts.report_attempts()
        self._resource_mover.request_peers()
        self._advance()

    def adopt_outputs(self, run_id: RunId, outputs: list[OutputReference]) -> None:
        """Become the holder of `outputs`, which the runner has copied."""
        self.dispatcher.restores.adopt_outputs(self.state.track_run(run_id), outputs)

    def finish_save(self, run_id: RunId, task_index: int, output: TaskOutput | None) -> None:
        request_id = self._commands.generate_request_id()
        command = FinishSave(self.state.worker_id, request_id, run_id, task_index, output)
        self._commands.send_command(command)

    def start_drain(self, get_sent_size: Callable[[], int] = lambda: 0) -> None:
        """`get_sent_size` returns the total bytes that this worker has sent to its peers."""
        self._hand_overs = HandOvers(get_sent_size, self._host.get_time())
        self.state.is_draining = True
        self.handle_tick()

    def is_drained(self) -> bool:
        """Return whether exiting now loses nothing that another worker could take."""
        if self._commands.pending or self.state.task_counts.total():
            return False
        return self._heartbeats.is_drained()

    def _advance(self) -> None:
        state, dispatcher = self.state, self.dispatcher
        if dispatcher.short_tasks.is_deferred:
            return
        if self._host.get_time() > self._heartbeats.tick_overdue_at:
            self._heartbeats.handle_pause()
        if state.is_draining:  # The next heartbeat finds these tasks, and they are placed again.
            for run in state.runs.values():
                for task in run.list_waiting_tasks():
                    self.placer.remove_task(task)
        if dispatcher.short_tasks.function_ids and dispatcher.short_tasks.defer_start():
            return
        dispatcher.start_tasks()
        self._loads.schedule_corrections()
        self._loads.schedule_move_requests()
        if not self._has_poll_timer and state.deferred_tasks:
            self._schedule_poll(0.0)

    def _schedule_poll(self, delay_s: float) -> None:
        state = self.state
        is_idle = state.free_slot_count > 0
        delay_s = max(delay_s, MIN_IDLE_POLL_DELAY_S if is_idle else MIN_POLL_DELAY_S)
        executed_count = self.dispatcher.executed_task_count

        def poll_shards() -> None:
            self._advance()
            self._has_poll_timer = False
            for shard_index in sorted({run.shard_index for run in state.deferred_tasks}):
                self._heartbeats.send_heartbeat(shard_index)
            if state.deferred_tasks:
                has_progress = self.dispatcher.executed_task_count != executed_count
                self._schedule_poll(0.0 if has_progress else min(2 * delay_s, HEARTBEAT_INTERVAL_S))

        self._has_poll_timer = True
        self._host.call_later(delay_s, poll_shards)
