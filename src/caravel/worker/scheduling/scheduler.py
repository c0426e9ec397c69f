"""The entry point for all events of a worker's scheduler."""

import random

from caravel.protocol.identifiers import RunId, WorkerId, get_shard_index
from caravel.protocol.peer_messages import Backlog, PlacementMessage, Pull, PullReply
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import (
    AdoptOutputs,
    CommandResult,
    Delegate,
    JoinInputsCommitted,
    Membership,
    OutputsConsumed,
    OutputsMoved,
    Ownership,
    StoreToWorker,
)
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.heartbeats import HeartbeatExchange
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.stealing import WorkStealer
from caravel.worker.scheduling.tasks import LocalRun

# A draining worker without a neighbor waits this long for one, unless a shard reports no worker.
NEIGHBOR_SEARCH_TIMEOUT_S = 5.0


class Scheduler:
    """The runner reports to `dispatcher`. The host calls `handle_tick` each heartbeat interval."""

    def __init__(
        self,
        worker_id: WorkerId,
        slot_count: int,
        host: SchedulerHost,
        runner: Runner,
        generator: random.Random,
    ) -> None:
        self._worker_id = worker_id
        self._host = host
        self._runner = runner
        self._neighbors: list[WorkerId] = []
        self._neighbor_search_deadline = 0.0
        self._commands = CommandSender(host)
        self.dispatcher = Dispatcher(
            worker_id, slot_count, host, runner, self._commands, self._advance
        )
        self.placer = Placer(
            worker_id, host, runner, generator, self._commands, self.dispatcher, self._neighbors
        )
        self.dispatcher.on_result = self.placer.accept_result
        self.dispatcher.restores.on_result = self.placer.accept_restores
        self._stealer = WorkStealer(worker_id, host, runner, self.dispatcher, self._neighbors)
        self._heartbeats = HeartbeatExchange(
            host, runner, self._commands, self.dispatcher, self.placer, self._neighbors
        )

    def handle_store_connect(self, shard_index: int) -> None:
        self._commands.resend_commands(shard_index)
        self.dispatcher.restores.repeat_reports(self._heartbeats.list_runs(shard_index))
        self._heartbeats.handle_connect(shard_index)

    def handle_store_message(self, shard_index: int, message: StoreToWorker) -> None:
        if type(message) is CommandResult:
            self._commands.handle_result(message)
            if not message.specs and not self.dispatcher.slots.count_free():
                return
        elif type(message) is Ownership:
            self._heartbeats.handle_ownership(shard_index, message)
        elif type(message) is Delegate:
            self.placer.place_delegation(self.track_run(message.run_id), message)
        elif type(message) is OutputsConsumed:
            self._runner.mark_consumed(message.run_id, message.task_indices)
        elif type(message) is JoinInputsCommitted:
            if message.run_id in self.dispatcher.runs and not self.dispatcher.is_draining:
                self._runner.prefetch_outputs(message.run_id, message.outputs, None)
        elif type(message) is OutputsMoved:
            if run := self.dispatcher.runs.get(message.run_id):
                self.dispatcher.restores.handle_outputs_moved(run, message.outputs)
        elif type(message) is Membership:
            self.placer.worker_count = message.worker_count
        self._advance()

    def handle_peer_message(self, peer_id: WorkerId, message: PlacementMessage) -> None:
        if type(message) is Backlog:
            self._stealer.handle_backlog(peer_id, message)
        elif type(message) is Pull:
            self._stealer.handle_pull(peer_id, message)
        elif type(message) is Delegate:
            run = self.track_run(message.run_id)
            self.placer.place_delegation(run, message, peer_id)
            return  # No task can start before the claim's result.
        elif type(message) is PullReply:
            self._stealer.handle_pull_reply(peer_id, message)
            for delegation in message.delegations:
                run = self.track_run(delegation.run_id)
                self._runner.import_outputs(run.run_id, delegation.attachments)
                self.placer.claim_tickets(run, delegation.tickets, peer_id)
        self._advance()

    def handle_tick(self) -> None:
        self.dispatcher.release_expired_slots()
        self._heartbeats.send_due_heartbeats()
        self._advance()

    def add_neighbor(self, peer_id: WorkerId) -> None:
        self._neighbors.append(peer_id)
        self._advance()

    def remove_neighbor(self, peer_id: WorkerId) -> None:
        self._neighbors.remove(peer_id)
        self._stealer.remove_neighbor(peer_id)
        self._extend_neighbor_search()

    def track_run(self, run_id: RunId) -> LocalRun:
        """Return the run's local state, which is kept until its shard reports it as finished."""
        run = self.dispatcher.runs.get(run_id)
        if run is None:
            run = self.dispatcher.runs[run_id] = LocalRun(run_id, get_shard_index(run_id))
        return run

    def adopt_outputs(self, run_id: RunId, outputs: list[OutputReference]) -> None:
        """Become the holder of `outputs`, which the runner has copied."""
        generations = [(output.task_index, output.generation) for output in outputs]
        request_id = self._commands.generate_request_id()
        command = AdoptOutputs(self._worker_id, request_id, run_id, generations)
        self._commands.send_command(command, lambda *_: None, self.track_run(run_id))

    def start_drain(self) -> None:
        self.dispatcher.is_draining = True
        self._extend_neighbor_search()
        self.handle_tick()

    def is_drained(self) -> bool:
        """Return whether exiting now loses nothing that another worker could take."""
        if self._commands.pending or any(run.tasks for run in self.dispatcher.runs.values()):
            return False
        has_recipient = self._neighbors or (
            self.placer.worker_count > 0 and self._host.get_time() < self._neighbor_search_deadline
        )
        return not has_recipient or self._heartbeats.is_drained()

    def _extend_neighbor_search(self) -> None:
        self._neighbor_search_deadline = self._host.get_time() + NEIGHBOR_SEARCH_TIMEOUT_S

    def _advance(self) -> None:
        dispatcher = self.dispatcher
        if dispatcher.is_draining:
            self.placer.delegate_waiting_tasks()
        if dispatcher.short_tasks.templates and dispatcher.short_tasks.defer_start():
            return
        dispatcher.start_tasks()
        self._stealer.balance_backlog()
