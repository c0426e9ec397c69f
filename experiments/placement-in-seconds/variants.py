"""Changes to the scheduler, each of which removes or replaces one mechanism."""

import ast
from unittest.mock import patch

WORKER = "caravel.worker.scheduling."
HINTS = "caravel.store.leader.hints."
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


VARIANTS = {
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
        if name == "sample":
            modules = "protocol.limits", "store.leader.worker_gateway"
            changes = {f"caravel.{module}.LOAD_SAMPLE_SIZE": int(value) for module in modules}
        elif value:
            changes = {PACKAGES.get(name.partition(".")[0], WORKER) + name: ast.literal_eval(value)}
        else:
            changes = VARIANTS[name]
        for target, replacement in changes.items():
            patch(target, replacement).start()
