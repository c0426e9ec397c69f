"""Placement policies that lost. Each entry of `VARIANTS` is the arguments of one `setattr`."""

import math

from caravel.worker.scheduling.stealing import NOMINAL_BYTES_PER_S, WorkStealer

from caravel.protocol.worker_messages import Delegate
from caravel.store.runs import deadlines, large_joins, table
from caravel.store.runs.run import ActiveRun
from caravel.worker.scheduling import dispatcher as dispatcher_module
from caravel.worker.scheduling import placement, stealing
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.tasks import TaskState

start_tasks = Dispatcher.start_tasks
place_delegation = Placer.place_delegation


def start_tasks_without_reservations(dispatcher):
    """Give the slot of a fetching task to the next queued one."""
    start_tasks(dispatcher)
    for task in list(dispatcher.slots.expiry_times):
        if task.state is TaskState.FETCHING and dispatcher.queue.entries:
            dispatcher.slots.release(task)
            start_tasks(dispatcher)


def select_first_task(stealer):
    """Offer only the head of the queue, and compare its transfer with the whole queue's wait."""
    queue, dispatcher = stealer._queue, stealer._dispatcher
    if not queue.entries:
        return None
    inputs = [item for item in queue.peek().spec.inputs if item.holder == stealer._worker_id]
    size = sum(item.size // item.reader_count for item in inputs)
    wait_s = len(queue.entries) * dispatcher.mean_duration_s / dispatcher.slots.count
    return (0, queue.peek()) if size <= wait_s * NOMINAL_BYTES_PER_S else None


def pop_last_tasks(stealer, task_count):
    """Give away the last tasks of the selected run that are as cheap as the selected task."""
    queue, tasks = stealer._queue, []
    task_count = max(task_count, len(queue.entries) // stealing.QUEUE_SHARE_DIVISOR)
    while len(tasks) < task_count and (selection := stealer._select_task()):
        max_size = stealer._get_move_size(selection[1])
        last_rank = max(
            rank
            for rank, task in enumerate(queue.list_first_tasks(len(queue.entries)))
            if task.run is selection[1].run and stealer._get_move_size(task) <= max_size
        )
        tasks += queue.pop_tasks(last_rank, 1)
    return tasks


def spread_widely_read_tasks(placer, run, delegation, sender=None):
    """Give each worker an equal share of the tasks that have many readers, not a full wave."""
    tickets, active_run = delegation.tickets, placer._host.cluster.table.runs.get(run.run_id)
    share_count = delegation.share_count or math.ceil(len(tickets) / placer.worker_count)
    if not (
        active_run
        and len(tickets) > (0 if delegation.share_count else 1)
        and len(active_run.get_successors(tickets[0][1])) > 16
        and delegation.forward_count < 6
        and share_count < 100
    ):
        place_delegation(placer, run, delegation, sender)
        return
    keep_count = 0 if run.tasks or run.claiming_indices else share_count
    placer.claim_tickets(run, tickets[:keep_count], sender)
    tickets, forward_count = tickets[keep_count:], delegation.forward_count + (not keep_count)
    unit_count = math.ceil(len(tickets) / share_count)
    count = min(placement.TREE_ARITY, unit_count)
    for rank, peer_id in enumerate(placer._generator.sample(placer._neighbors, count)):
        start, stop = (unit_count * edge // count * share_count for edge in (rank, rank + 1))
        part = Delegate(run.run_id, tickets[start:stop], forward_count, share_count)
        placer._host.send_to_peer(peer_id, part)


VARIANTS = {
    "no-pulls": (WorkStealer, "_select_task", lambda *arguments: None),
    "no-surplus-pulls": (WorkStealer, "_list_surplus", lambda *arguments: []),
    "no-subgraph-pulls": (stealing, "list_last_subgraphs", lambda *arguments: []),
    "index-order": (placement, "compute_order_index", lambda task, _: task.spec.task_index),
    "cheap-transfers": (stealing, "NOMINAL_BYTES_PER_S", 1e9),
    "pull-last": (WorkStealer, "_pop_cheapest_tasks", pop_last_tasks),
    "pull-third": (stealing, "QUEUE_SHARE_DIVISOR", 3),
    "costly-transfers": (stealing, "NOMINAL_BYTES_PER_S", 1e8),
    "unaligned-ranges": (placement, "align_cut", lambda tickets, position: position),
    "whole-backlog": (table, "MAX_BACKLOG_RUN_SIZE_RATIO", 10**9),
    "spread-sources": (Placer, "place_delegation", spread_widely_read_tasks),
    "no-queue-prefetch": (Dispatcher, "_prefetch_inputs", lambda *arguments: None),
    "no-join-prefetch": (large_joins, "LARGE_JOIN_SIZE", float("inf")),
    "joins-from-32-mib": (large_joins, "LARGE_JOIN_SIZE", 32 << 20),
    "joins-from-256-mib": (large_joins, "LARGE_JOIN_SIZE", 256 << 20),
    "no-reservation": (Dispatcher, "start_tasks", start_tasks_without_reservations),
    "steal-first": (WorkStealer, "_select_task", select_first_task),
    "scatter-siblings": (ActiveRun, "_should_colocate", lambda *arguments: False),
    "no-join-move": (Placer, "_select_holder", lambda *arguments: None),
    "short-reservation": (dispatcher_module, "MIN_FETCH_BYTES_PER_S", float("inf")),
    "breadth-first": (deadlines, "LARGE_OUTPUT_SIZE", float("inf")),
}
