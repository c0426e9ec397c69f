"""Each variant maps attributes of the product to their replacements."""

import random
import time
from collections import defaultdict
from pkgutil import resolve_name

import central_worker
from msgspec.structs import replace

from caravel.store.leader.batcher import CommandBatcher

BATCHER = "caravel.store.leader.batcher"
PLACEMENT = "caravel.worker.scheduling.placement"
MARK_READY = "caravel.store.runs.run.ActiveRun._mark_ready"
RUN_STEP = "caravel.raft.node.RaftNode._run_step"
UNLIMITED_COUNT = 10**6

run_raft_step = resolve_name(RUN_STEP)


def ignore_call(*arguments):
    pass


def place_randomly(placer, run, delegation, sender=None):
    """Fill the origin's spare slots, and send each other ticket to a worker that must keep it."""
    tickets = delegation.tickets
    if sender is not None:
        placer._runner.import_outputs(run.run_id, delegation.attachments)
        placer.claim_tickets(run, tickets, sender)
        return
    keep_count = max(placer._dispatcher.count_spare_slots(), 0)
    placer.claim_tickets(run, tickets[:keep_count], None)
    shares = defaultdict(list)
    for ticket in tickets[keep_count:]:
        shares[random.choice(placer._neighbors)].append(ticket)
    for peer_id, share in shares.items():
        placer._host.send_to_peer(peer_id, replace(delegation, tickets=share))
    placer.delegation_count += len(shares)


def build_queue_order(get_deadline):
    def mark_ready(run, task_index, owner, *_):
        run.record.ready_indices[task_index] = run.context.log_index
        run.ownership.assign_task(task_index, owner, get_deadline(run))

    return {MARK_READY: mark_ready, "caravel.store.runs.run.compute_size_slack_s": lambda *_: 0.0}


def sleep_until_round(batcher: CommandBatcher, delay_s):
    """Block the leader's event loop, so that it reads the messages of a round in one wakeup."""

    def sleep_and_propose():
        time.sleep(batcher._compute_round_delay_s() if batcher.queued_commands else 0)
        batcher._loop.call_later(0.001, batcher.propose_batches)

    if delay_s:
        batcher._loop.call_later(0.001, sleep_and_propose)  # After the results are flushed.
    else:
        batcher._loop.call_soon(batcher.propose_batches)


NO_PULL = {"caravel.worker.scheduling.stealing.WorkStealer.balance_backlog": ignore_call}
FULL_MESH = {
    "caravel.worker.overlay.MIN_NEIGHBOR_COUNT": UNLIMITED_COUNT,
    "caravel.worker.overlay.MAX_NEIGHBOR_COUNT": UNLIMITED_COUNT,
    "caravel.store.leader.sessions.PEER_SAMPLE_SIZE": UNLIMITED_COUNT,
}
CENTRAL_SURPLUS = {
    "caravel.worker.node.WorkerNode.run_until_drained": central_worker.run_worker,
    f"{PLACEMENT}.Placer.place_delegation": central_worker.offer_delegation,
    "caravel.worker.scheduling.stealing.WorkStealer.balance_backlog": central_worker.send_credits,
    # Tickets wait unclaimed in the central queue, so they must not be treated as lost.
    "caravel.worker.scheduling.heartbeats.HeartbeatExchange._reconcile_run": ignore_call,
    "caravel.store.leader.offers.TaskOffers.repeat_due_offers": ignore_call,
}

VARIANTS = {
    "default": {},
    "random": NO_PULL | FULL_MESH | {f"{PLACEMENT}.Placer.place_delegation": place_randomly},
    "tree": NO_PULL
    | {f"{PLACEMENT}.MAX_FORWARD_COUNT": 0, f"{PLACEMENT}.MAX_EXTENDED_FORWARD_COUNT": 0},
    "tree-forward": NO_PULL,
    "fifo": build_queue_order(lambda run: run.context.now),
    "oldest-run": build_queue_order(lambda run: run.record.submitted_at),
    "serial-fan-out": FULL_MESH | {f"{PLACEMENT}.TREE_ARITY": UNLIMITED_COUNT},
    "arity-2": {f"{PLACEMENT}.TREE_ARITY": 2},
    "arity-16": {f"{PLACEMENT}.TREE_ARITY": 16},
    "central-surplus": CENTRAL_SURPLUS,
    "central": CENTRAL_SURPLUS | {f"{PLACEMENT}.Placer.accept_result": central_worker.offer_result},
    "always-reserve": {"caravel.worker.scheduling.dispatcher.NOMINAL_COMMIT_LATENCY_S": 0.0},
    "no-round-interval": {f"{BATCHER}.MAX_ROUND_INTERVAL_S": 0.0},
    "no-backlog-interval": {f"{BATCHER}.ROUND_INTERVAL_PER_READY_TASK_S": 0.0},
    "round-interval-20ms": {
        f"{BATCHER}.MAX_ROUND_INTERVAL_S": 0.02,
        f"{BATCHER}.ROUND_INTERVAL_FRACTION": 0.4,
    },
    "entry-per-command": {
        f"{BATCHER}.PIPELINED_COMMAND_COUNT": 1,
        f"{BATCHER}.MAX_BATCH_COMMAND_COUNT": 1,
        f"{BATCHER}.MAX_PIPELINE_DEPTH": UNLIMITED_COUNT,
    },
    "sleeping-leader": {f"{BATCHER}.CommandBatcher._schedule_round": sleep_until_round},
    "eager-followers": {RUN_STEP: lambda node, can_defer=False: run_raft_step(node)},
}


def apply_variant(variant_name):
    for target, replacement in VARIANTS[variant_name].items():
        owner_name, _, attribute_name = target.rpartition(".")
        resolve_name(target)  # Raises if the product no longer has the attribute.
        setattr(resolve_name(owner_name), attribute_name, replacement)
