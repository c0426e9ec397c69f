"""The worker's side of the central dispatcher. It replaces delegation and work stealing."""

import asyncio
import os

from central_dispatcher import Credit, Offer, create_connection
from msgspec.structs import replace

from caravel.protocol.worker_messages import Delegate
from caravel.worker.node import WorkerNode
from caravel.worker.scheduling.placement import Placer

run_until_drained = WorkerNode.run_until_drained
accept_result = Placer.accept_result
link = None  # One per worker process.


class DispatcherLink:
    def __init__(self, scheduler, transport):
        self.connection = create_connection(transport)
        self.connection.on_message = self._handle_grant
        self.credit_count = 0
        self.offered_specs = {}  # A task that is granted to its origin needs no claim.
        self._scheduler = scheduler

    def _handle_grant(self, grant):
        scheduler, delegation = self._scheduler, grant.delegation
        run = scheduler.track_run(delegation.run_id)
        self.credit_count -= len(delegation.tickets)
        tickets = []
        for ticket in delegation.tickets:
            if spec := self.offered_specs.pop((run.run_id, ticket[1]), None):
                scheduler.placer._add_task(run, spec, None)
            else:
                tickets.append(ticket)
        if tickets:
            scheduler._runner.import_outputs(run.run_id, delegation.attachments)
            is_local = grant.origin_id == scheduler._worker_id
            scheduler.placer.claim_tickets(run, tickets, None if is_local else grant.origin_id)
        scheduler._advance()


async def run_worker(node, on_ready):
    global link
    transport, _ = await asyncio.get_running_loop().create_connection(
        asyncio.Protocol, "127.0.0.1", int(os.environ["CENTRAL_DISPATCHER_PORT"])
    )
    link = DispatcherLink(node._scheduler, transport)
    await run_until_drained(node, on_ready)


def offer_delegation(placer, run, delegation, sender=None):
    link.connection.send(Offer(placer._worker_id, delegation))


def offer_result(placer, task, result):
    """Let the dispatcher place even the successors that this worker could start."""
    if specs := result.specs:
        link.offered_specs.update({(spec.run_id, spec.task_index): spec for spec in specs})
        tickets = [(spec.deadline, spec.task_index, spec.epoch) for spec in specs]
        offer_delegation(placer, task.run, Delegate(task.run.run_id, tickets))
    accept_result(placer, task, replace(result, specs=[]))


def send_credits(stealer):
    if (slot_count := stealer._dispatcher.count_spare_slots() - link.credit_count) > 0:
        link.credit_count += slot_count
        link.connection.send(Credit(slot_count))
