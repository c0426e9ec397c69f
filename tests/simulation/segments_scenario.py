"""The system scenario with segments and windows so small that each of its runs is a large one."""

import contextlib
from unittest.mock import patch

from msgspec.structs import replace

from caravel.protocol.time_slices import SlicedCall
from tests.simulation.store import StoreApplication
from tests.simulation.system_scenario import simulate_system

SEGMENT_TASK_COUNT = 2
MEAN_INDEXING_DURATION_S = 0.3
LOWERED_LIMITS = {
    "protocol.limits.SEGMENT_TASK_COUNT": SEGMENT_TASK_COUNT,
    "store.leader.run_advancer.MIN_READY_SEGMENT_COUNT": 1,
    "store.leader.run_advancer.READY_TASKS_PER_SLOT": 0,
    "store.leader.run_windows.MAX_WINDOW_COST": 3,
    "store.leader.run_windows.MIN_WINDOW_COST": 1,
    "store.runs.columns.SEGMENT_LENGTH": 3,
}

_apply_batch, _handle_leadership = StoreApplication._apply_batch, StoreApplication.handle_leadership


def _apply_segmented_batch(application, index, batch, is_leader):
    batch = replace(batch, rules=replace(batch.rules, segment_task_count=SEGMENT_TASK_COUNT))
    effects = _apply_batch(application, index, batch, is_leader)
    application._system.counters["advanced runs"] += len(effects.advanced_run_ids)
    return effects


def _handle_leadership_with_slow_hints(application, is_leader):
    """The gateway keeps the `start_call` that the state has at its creation."""

    def finish_later(call):
        delay_s = application._clock.random.expovariate(1 / MEAN_INDEXING_DURATION_S)
        application._replica.process.call_later(delay_s, call.finish)

    application.state.start_call = finish_later
    _handle_leadership(application, is_leader)
    application.state.start_call = SlicedCall.finish


@contextlib.contextmanager
def apply_segments():
    with contextlib.ExitStack() as stack:
        for name, value in LOWERED_LIMITS.items():
            stack.enter_context(patch(f"caravel.{name}", value))
        stack.enter_context(
            patch.multiple(
                StoreApplication,
                _apply_batch=_apply_segmented_batch,
                handle_leadership=_handle_leadership_with_slow_hints,
            )
        )
        yield


def simulate_segments(seed):
    with apply_segments():
        return simulate_system(seed, is_dynamic=bool(seed % 2), has_limits=seed % 3 == 0)
