"""Decides where newly received tasks run: here first, then down a tree of neighbors."""

import functools
import math
import random

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_CLAIM_TICKET_COUNT, MIB
from caravel.protocol.tasks import TaskSpec, Ticket, sum_sizes_by_holder
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, Delegate
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.locality import align_cut, compute_order_index
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.tasks import LocalRun, LocalTask

TREE_ARITY = 8
MAX_FORWARD_COUNT = 8
# A queue suggests that few workers have a free slot, so it counts as this many forwards.
BACKLOG_FORWARD_COUNT = 3
# The limit at a worker in its first wave: a burst fills whole neighborhoods, where no pull would
# reach a queued task. Also at one that has queued its share of the run, whose last task it delays.
MAX_EXTENDED_FORWARD_COUNT = 40
MAX_SCANNED_ENTRY_COUNT = 32
MIN_JOIN_SAVING_SIZE = 1 * MIB


class Placer:
    def __init__(
        self,
        worker_id: WorkerId,
        host: SchedulerHost,
        runner: Runner,
        generator: random.Random,
        commands: CommandSender,
        dispatcher: Dispatcher,
        neighbors: list[WorkerId],
    ) -> None:
        self.worker_count = 1
        self.delegation_count = 0
        self._worker_id = worker_id
        self._host = host
        self._runner = runner
        self._generator = generator
        self._commands = commands
        self._dispatcher = dispatcher
        self._neighbors = neighbors

    def accept_result(self, task: LocalTask, result: CommandResult) -> None:
        """Place the tasks that the commit or the failure of `task` made this worker's own."""
        run = task.run
        tickets_by_holder: dict[WorkerId, list[Ticket]] = {}
        for spec in result.specs:
            if not result.retry_delay_s and (holder := self._select_holder(spec)):
                ticket = spec.deadline, spec.task_index, spec.epoch
                tickets_by_holder.setdefault(holder, []).append(ticket)
            else:
                self._add_task(run, spec, None, result.retry_delay_s)
        for holder, tickets in tickets_by_holder.items():
            self._host.send_to_peer(holder, Delegate(run.run_id, tickets, is_for_holder=True))
        if result.tickets:
            # A repeated commit also lists tasks held here. A peer that claimed one would repeat it.
            tickets = [ticket for ticket in result.tickets if not run.holds_task(ticket[1])]
            keys = [(task.spec.task_index, task.output.digest)] if task.output else []
            attachments = self._runner.export_outputs(run.run_id, keys)
            delegation = Delegate(
                run.run_id, tickets, attachments=attachments, has_large_data=run.has_large_data
            )
            self.place_delegation(run, delegation)

    def accept_restores(self, run: LocalRun, result: CommandResult) -> None:
        """Restores run on their reporter, where no partition can hide the result."""
        if not run.is_released:
            keep_count = self._dispatcher.slots.count
            self.claim_tickets(run, result.tickets[:keep_count], None)
            self.place_delegation(run, Delegate(run.run_id, result.tickets[keep_count:]))

    def place_delegation(
        self, run: LocalRun, delegation: Delegate, sender: WorkerId | None = None
    ) -> None:
        """Claim the tickets that this worker will run, and delegate the rest."""
        tickets = delegation.tickets
        worker_count = max(self.worker_count, len(self._neighbors) + 1)
        share_count = delegation.share_count or math.ceil(len(tickets) / worker_count)
        forward_count = delegation.forward_count
        if self._dispatcher.count_spare_slots() <= 0:
            forward_count += BACKLOG_FORWARD_COUNT if self._dispatcher.queue.entries else 1
        keep_count = self._compute_keep_count(run, delegation, share_count, forward_count)
        if delegation.is_for_holder and not self._dispatcher.is_draining:
            keep_count = len(tickets)  # Pulls then weigh each transfer.
        elif delegation.has_large_data:
            keep_count = align_cut(tickets, keep_count)
        attachments = delegation.attachments
        if keep_count:
            if attachments and sender:
                self._runner.import_outputs(run.run_id, attachments)
            self.claim_tickets(run, tickets[:keep_count], sender)
        if surplus := tickets[keep_count:]:
            remainder = Delegate(run.run_id, surplus, forward_count, share_count, attachments)
            remainder.has_large_data = delegation.has_large_data
            self._send_ranges(remainder, sender)

    def _compute_keep_count(
        self, run: LocalRun, delegation: Delegate, share_count: int, forward_count: int
    ) -> int:
        dispatcher = self._dispatcher
        if dispatcher.is_draining:
            return 0
        if not self._neighbors:
            return len(delegation.tickets)
        if share_count > dispatcher.slots.count:  # The fan-out exceeds the whole cluster.
            return share_count
        if (spare_count := dispatcher.count_spare_slots()) > 0:
            return spare_count
        # On a full cluster, spread thinly, so that each queue is a sample of all waiting tasks.
        keep_count = max(share_count, dispatcher.lead_count)
        forward_limit = MAX_FORWARD_COUNT
        if (dispatcher.is_in_first_wave and not dispatcher.queue.entries) or (
            forward_count > forward_limit
            and not delegation.has_large_data
            and self._count_waiting_tasks(run) >= keep_count
        ):
            forward_limit = min(MAX_EXTENDED_FORWARD_COUNT, self.worker_count)
        return keep_count if forward_count > forward_limit else 0

    def _count_waiting_tasks(self, run: LocalRun) -> int:
        """Count the tasks of `run` that are being claimed or near the top of the queue."""
        entries = self._dispatcher.queue.entries[:MAX_SCANNED_ENTRY_COUNT]
        return len(run.claiming_indices) + sum([entry[3].run is run for entry in entries])

    def _send_ranges(self, delegation: Delegate, sender: WorkerId | None = None) -> None:
        """Send contiguous ranges of the tickets, which keep siblings together, to neighbors."""
        tickets = delegation.tickets
        range_size = max(self._dispatcher.slots.count, delegation.share_count)
        range_count = min(TREE_ARITY, len(self._neighbors), math.ceil(len(tickets) / range_size))
        # The neighbors are in random order, so consecutive ones are a cheap sample.
        first_index = int(self._generator.random() * len(self._neighbors))
        start = 0
        for rank in range(range_count):
            stop = len(tickets) * (rank + 1) // range_count
            if delegation.has_large_data:
                stop = align_cut(tickets, stop)
            if start < stop:
                peer_id = self._neighbors[first_index - rank]
                if peer_id == sender and range_count < len(self._neighbors):
                    peer_id = self._neighbors[first_index - range_count]  # `sender` is full.
                self._host.send_to_peer(peer_id, replace(delegation, tickets=tickets[start:stop]))
                self.delegation_count += 1
                start = stop

    def claim_tickets(self, run: LocalRun, tickets: list[Ticket], sender: WorkerId | None) -> None:
        # A ticket that is dropped here stays with its recorded owner, who places it again.
        tickets = [ticket for ticket in tickets if not run.holds_task(ticket[1])]
        run.claiming_indices.update([ticket[1] for ticket in tickets])
        self._dispatcher.claiming_count += len(tickets)
        for start in range(0, len(tickets), MAX_CLAIM_TICKET_COUNT):
            chunk = tickets[start : start + MAX_CLAIM_TICKET_COUNT]
            request_id = self._commands.generate_request_id()
            claim = ClaimTasks(
                self._worker_id, request_id, run.run_id, [item[1:] for item in chunk]
            )
            self._commands.send_claim(claim, self._handle_claim_result, (run, chunk, sender))

    def _handle_claim_result(
        self, claim: tuple[LocalRun, list[Ticket], WorkerId | None], result: CommandResult
    ) -> None:
        run, tickets, sender = claim
        self._dispatcher.claiming_count -= len(tickets)
        run.claiming_indices.difference_update([ticket[1] for ticket in tickets])
        if run.is_released:
            return
        for spec in result.specs:
            self._add_task(run, spec, sender)
        if result.tickets:
            self.claim_tickets(run, result.tickets, sender)

    def _add_task(
        self, run: LocalRun, spec: TaskSpec, sender: WorkerId | None, delay_s: float = 0.0
    ) -> None:
        if spec.task_index in run.tasks:
            return
        task = run.tasks[spec.task_index] = LocalTask(run, spec, sender, spec.task_index)
        if run.has_large_data:
            task.order_index = compute_order_index(task, self._worker_id)
        if delay_s:
            self._host.call_later(delay_s, functools.partial(self._dispatcher.end_delay, task))
        else:
            self._dispatcher.queue.push(task)

    def _select_holder(self, spec: TaskSpec) -> WorkerId | None:
        """Return the peer with most of the task's input bytes, if running there saves enough."""
        if spec.prefetching_worker is not None:
            return None if spec.prefetching_worker == self._worker_id else spec.prefetching_worker
        if len(spec.inputs) < 2 or sum([item.size for item in spec.inputs]) < MIN_JOIN_SAVING_SIZE:
            return None
        sizes = sum_sizes_by_holder(spec.inputs)
        [(holder, size)] = sizes.most_common(1)
        return holder if size - sizes[self._worker_id] >= MIN_JOIN_SAVING_SIZE else None

    def delegate_waiting_tasks(self) -> None:
        """Give every task that has not started to the neighbors."""
        for run in self._dispatcher.runs.values():
            tickets = []
            for task in run.list_waiting_tasks():
                tickets.append(task.get_ticket())
                self._dispatcher.remove_task(task)
            self._send_ranges(Delegate(run.run_id, tickets))
        self._dispatcher.queue.rebuild_order()
