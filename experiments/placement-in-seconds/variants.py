"""Changes to the scheduler, each of which removes or replaces one mechanism."""

import ast
import math
import random
from unittest.mock import patch

from caravel.store.leader.sessions import WorkerSession
from caravel.store.leader.worker_gateway import WorkerGateway

WORKER = "caravel.worker.scheduling."
LEADER = "caravel.store.leader."
HINTS = LEADER + "hints."
PACKAGES = {"deadlines": HINTS, "joins": HINTS, "run_hints": HINTS, "shard_hints": HINTS}


def ignore_call(*_):
    return False


def space_slot_times_evenly(state, now, *_):
    """The earlier estimate: only the sum of the remaining times is known."""
    total_s = 0.0
    for task in state.slot_holders:
        elapsed_s = 0.0 if task.state.name == "RESERVING" else now - task.started_at
        total_s += max(task.estimate.duration_s - elapsed_s, 0.3 * elapsed_s)
    count = min(len(state.slot_holders), state.slot_count)
    times_s = [2 * total_s * rank / (count * (count + 1)) for rank in range(1, count + 1)]
    return [0.0] * (state.slot_count - count) + times_s


def list_neighbors(session):
    """Return 16 fixed neighbors: those at these distances in the group's random order."""
    sessions = session.group.sessions
    index = sessions.index(session) if session.is_available else 0
    offsets = [sign * distance for distance in (1, 2, 5, 11, 23, 47, 101, 211) for sign in (1, -1)]
    return [sessions[(index + offset) % len(sessions)] for offset in offsets]


def list_neighbor_loads(session, peers, list_loads=WorkerSession.list_peer_loads):
    # Without the random sample, `peers` are the holders of inputs.
    return list_loads(session, [*list_neighbors(session), *peers])


def send_offer_down_tree(
    gateway, session, run_id, tickets, is_pinned=False, send_offer=WorkerGateway.send_offer
):
    """Each worker places a part among its neighbors, and forwards the rest to up to 8 of them.

    Forwarding costs no message here and the loads are fresh, so this bounds a real overlay.
    """
    keep_count = max(16, 8 * (len(tickets) // (8 * len(session.group.sessions) or 1)))
    ranges = [(session, tickets)]
    for recipient, part in ranges:
        count = len(part) if is_pinned else keep_count
        send_offer(gateway, recipient, run_id, part[:count], is_pinned)
        size = keep_count * math.ceil((len(part) - count) / (8 * keep_count))
        if size > 0:
            neighbors = random.sample(list_neighbors(recipient), 8)
            starts = range(count, len(part), size)
            ranges += zip(neighbors, (part[start : start + size] for start in starts), strict=False)


VARIANTS = {
    "neighbors-only": {
        LEADER + "sessions.WorkerGroup.sample_sessions": lambda *_: [],
        LEADER + "sessions.WorkerSession.list_peer_loads": list_neighbor_loads,
        LEADER + "worker_gateway.WorkerGateway.send_offer": send_offer_down_tree,
    },
    "flat-prices": {WORKER + "policy.LINK_WEIGHT_SLOPE": 0, WORKER + "policy.SLACK_SHARE": 0},
    "costly-transfers": {
        WORKER + "policy.MIN_LINK_WEIGHT": 3,
        WORKER + "policy.LINK_WEIGHT_SLOPE": 8,
        WORKER + "policy.MAX_LINK_WEIGHT": 20,
        WORKER + "placement.PAST_WAIT_SHARE": 0.5,
    },
    "no-narrow-stages": {HINTS + "deadlines.NARROW_SLOT_SHARE": 1e-9},
    "no-aging": {HINTS + "deadlines.AGING_EXPONENT": 0.0},
    "even-slot-times": {WORKER + "loads._measure_slot_times": space_slot_times_evenly},
    "no-alignment": {WORKER + "policy.MAX_CUT_SHIFT": 0},
    "first-input-collects": {HINTS + "joins.MAX_NARROW_JOIN_INPUT_COUNT": 3},
    "default": {},
    "no-sibling-collection": {WORKER + "inputs.InputRequests.collect_siblings": ignore_call},
    "no-wide-collection": {WORKER + "inputs.InputRequests.handle_wide_join": ignore_call},
    "no-rebalancing": {WORKER + "placement.Placer._move_queued_tasks": ignore_call},
    "no-reservation": {WORKER + "dispatcher.Dispatcher._should_reserve_slot": ignore_call},
    "no-prefetch": {WORKER + "dispatcher.PREFETCHED_TASKS_PER_SLOT": 0},
}


def apply_variant(text):
    """`text` joins, with "+", names of `VARIANTS` and settings such as `policy.MOVE_COST_S=0.1`."""
    for item in text.split("+"):
        name, _, value = item.partition("=")
        if value:
            changes = {PACKAGES.get(name.partition(".")[0], WORKER) + name: ast.literal_eval(value)}
        else:
            changes = VARIANTS[name]
        for target, replacement in changes.items():
            patch(target, replacement).start()
