"""Compares what each shard records with what the worker holds. This repairs every lost message."""

import functools
from collections import Counter
from dataclasses import dataclass

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MIB, POLLED_SHARD_COUNT
from caravel.protocol.peer_messages import HandOver
from caravel.protocol.tasks import Ticket
from caravel.protocol.worker_messages import Delegate, Heartbeat, Ownership
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.tasks import LocalRun

HEARTBEAT_INTERVAL_S = 0.7
BUSY_HEARTBEAT_INTERVAL_S = 2.0
IDLE_HEARTBEAT_INTERVAL_S = 9.0
MAX_DEFERRED_MEMORY_SIZE = 32 * MIB
# A command this recent shows the leader that the worker is alive, as a heartbeat would.
RECENT_COMMAND_AGE_S = 0.5
MIN_DELEGATION_TIMEOUT_S = 0.15
MAX_DELEGATION_TIMEOUT_S = 2.4
# If this many delegated tasks were claimed between two heartbeats, the rest are still on the way.
CLAIM_PROGRESS_COUNT = 256


@dataclass(slots=True)
class _ShardState:
    last_sent_at: float = 0.0
    is_awaiting_reply: bool = False
    can_confirm_drain: bool = False  # By the reply to the last heartbeat.
    delegation_timeout_s: float = MIN_DELEGATION_TIMEOUT_S
    has_stale_report: bool = False  # Of resources. It is corrected once the worker has no run.
    has_extra_heartbeat: bool = False
    is_drained: bool = False


class HeartbeatExchange:
    def __init__(
        self,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        dispatcher: Dispatcher,
        placer: Placer,
        neighbors: list[WorkerId],
    ) -> None:
        self._host = host
        self._runner = runner
        self._commands = commands
        self._dispatcher = dispatcher
        self._placer = placer
        self._neighbors = neighbors
        self._shards: dict[int, _ShardState] = {}

    def list_runs(self, shard_index: int) -> list[LocalRun]:
        return [run for run in self._dispatcher.runs.values() if run.shard_index == shard_index]

    def is_drained(self) -> bool:
        shards = (self._shards.get(run.shard_index) for run in self._dispatcher.runs.values())
        return all(shard is None or shard.is_drained for shard in shards)

    def handle_connect(self, shard_index: int) -> None:
        self._shards[shard_index] = _ShardState()
        self.send_heartbeat(shard_index)

    def send_due_heartbeats(self) -> None:
        active_indices = {run.shard_index for run in self._dispatcher.runs.values()}
        active_indices -= self._find_deferrable_shards()
        if self._host.needs_peers():
            active_indices.update(self._shards)
        polling_order = sorted(
            (index for index in self._shards if index in active_indices),
            key=lambda index: self._shards[index].last_sent_at,
        )
        due_indices = self._find_urgent_shards().union(polling_order[:POLLED_SHARD_COUNT])
        is_draining = self._dispatcher.is_draining
        idle_before = self._host.get_time() - IDLE_HEARTBEAT_INTERVAL_S
        for shard_index, shard in self._shards.items():
            if is_draining or shard_index in due_indices or shard.last_sent_at < idle_before:
                self.send_heartbeat(shard_index)

    def _find_deferrable_shards(self) -> set[int]:
        """Return the shards whose reply would neither reorder a queue nor free much memory."""
        now, entries = self._host.get_time(), self._dispatcher.queue.entries
        shard_indices = {
            index
            for index, shard in self._shards.items()
            if now - shard.last_sent_at < BUSY_HEARTBEAT_INTERVAL_S
            and now - self._commands.last_send_times[index] < RECENT_COMMAND_AGE_S
        }.difference([entry[3].run.shard_index for entry in entries])
        if shard_indices and self._runner.get_memory_size() > MAX_DEFERRED_MEMORY_SIZE:
            return set()
        return shard_indices

    def _find_urgent_shards(self) -> set[int]:
        """Return the shards with an unconfirmed delegation, or that could suspect this worker."""
        held_counts: Counter[int] = Counter()
        for run in self._dispatcher.runs.values():
            if run.tasks:
                held_counts[run.shard_index] += len(run.tasks)
        silent_before = self._host.get_time() - RECENT_COMMAND_AGE_S
        return {
            index
            for index, owned_count in self._commands.owned_task_counts.items()
            if owned_count != held_counts[index]
            or (owned_count and self._commands.last_send_times[index] < silent_before)
        }

    def send_heartbeat(self, shard_index: int) -> None:
        dispatcher, shard = self._dispatcher, self._shards[shard_index]
        if shard.is_awaiting_reply:  # A second request would only slow a slow leader further.
            return
        shard.last_sent_at, shard.has_stale_report = self._host.get_time(), False
        shard.is_awaiting_reply = True
        # The reply can overtake a pending command, and so omit the outputs that it adopts.
        shard.can_confirm_drain = dispatcher.is_draining and not self._commands.pending
        heartbeat = Heartbeat(
            [run.run_id for run in self.list_runs(shard_index)],
            busy_slot_count=dispatcher.slots.count - dispatcher.slots.count_free(),
            queued_task_count=len(dispatcher.queue.entries),
            memory_size=self._runner.get_memory_size(),
            needs_peers=self._host.needs_peers(),
            is_draining=dispatcher.is_draining,
        )
        self._host.send_to_store(shard_index, heartbeat)

    def handle_ownership(self, shard_index: int, ownership: Ownership) -> None:
        dispatcher, shard = self._dispatcher, self._shards[shard_index]
        shard.is_awaiting_reply = False
        owned_count = sum(map(len, ownership.owned_tickets.values()))
        self._commands.owned_task_counts[shard_index] = owned_count
        for run_id in ownership.finished_run_ids:
            if run := dispatcher.runs.get(run_id):
                dispatcher.release_run(run)
        if ownership.finished_run_ids and not ownership.owned_tickets:
            shard.has_stale_report = True
        if not dispatcher.runs:
            for other_shard in self._shards.values():
                if other_shard.has_stale_report:
                    other_shard.last_sent_at = -IDLE_HEARTBEAT_INTERVAL_S
        needs_extra_heartbeat = dispatcher.is_draining
        for run_id, tickets in ownership.owned_tickets.items():
            run = dispatcher.runs.get(run_id)
            if run and (tickets or run.tasks or run.orphan_keys):
                self._reconcile_run(shard, run, tickets)
                needs_extra_heartbeat |= bool(run.orphan_keys)
        dispatcher.queue.rebuild_order()
        if self._neighbors:
            for run_id, outputs in ownership.needed_outputs.items():
                # The choice is stable, so a repeat goes to the peer that is already copying.
                peer_id = self._neighbors[int(run_id[-4:], 16) % len(self._neighbors)]
                self._host.send_to_peer(peer_id, HandOver(run_id, outputs))
        shard.is_drained = (
            shard.can_confirm_drain
            and not ownership.needed_outputs
            and not any(ownership.owned_tickets.values())
        )
        if not needs_extra_heartbeat:
            shard.delegation_timeout_s = max(
                0.8 * shard.delegation_timeout_s, MIN_DELEGATION_TIMEOUT_S
            )
        elif not shard.has_extra_heartbeat:
            shard.has_extra_heartbeat = True
            send_heartbeat = functools.partial(self._send_extra_heartbeat, shard_index)
            self._host.call_later(shard.delegation_timeout_s, send_heartbeat)

    def _send_extra_heartbeat(self, shard_index: int) -> None:
        self._shards[shard_index].has_extra_heartbeat = False
        self.send_heartbeat(shard_index)

    def _reconcile_run(
        self, shard: _ShardState, run: LocalRun, owned_tickets: list[Ticket]
    ) -> None:
        orphans, held_count = {}, 0
        for ticket in owned_tickets:
            if task := run.tasks.get(ticket[1]):
                # A queued task would otherwise delay a run that has little else left.
                task.spec.deadline = ticket[0]
                held_count += 1
            elif ticket[1] not in run.claiming_indices:
                orphans[ticket[1:]] = ticket
        if held_count < len(run.tasks):
            owned_indices = {ticket[1] for ticket in owned_tickets}
            for task in run.list_waiting_tasks():
                if task.spec.task_index not in owned_indices:
                    self._dispatcher.remove_task(task)
        if orphans or run.orphan_keys:
            self._place_lost_tickets(shard, run, orphans)

    def _place_lost_tickets(
        self, shard: _ShardState, run: LocalRun, orphans: dict[tuple[int, int], Ticket]
    ) -> None:
        lost_keys = run.orphan_keys.intersection(orphans)
        now = self._host.get_time()
        # While the shard has not answered an older command, the peers' claims are waiting too.
        if lost_keys and (
            now < run.orphaned_at + shard.delegation_timeout_s
            or self._commands.has_pending_command(run.shard_index, run.orphaned_request_id)
        ):
            return
        if lost_keys and len(run.orphan_keys) - len(lost_keys) < CLAIM_PROGRESS_COUNT:
            self._placer.place_delegation(
                run, Delegate(run.run_id, sorted(map(orphans.pop, lost_keys)))
            )
            # The tickets may only be slow, and then every repeat adds to the overload.
            shard.delegation_timeout_s = min(
                2 * shard.delegation_timeout_s, MAX_DELEGATION_TIMEOUT_S
            )
        run.orphan_keys, run.orphaned_at = set(orphans), now
        run.orphaned_request_id = self._commands.generate_request_id()
