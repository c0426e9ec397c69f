"""Other scenarios with the segments of large runs, under a quota, or with both."""

import contextlib
import random
from collections import Counter

from tests.simulation.allowed_failure_scenario import simulate_allowed_failures
from tests.simulation.item_scenario import simulate_items
from tests.simulation.lineage_scenario import simulate_lineages
from tests.simulation.lowered_limits import simulate_lowered_limits
from tests.simulation.pool_scenario import simulate_pools
from tests.simulation.quota_scenario import apply_quotas
from tests.simulation.segments_scenario import apply_segments
from tests.simulation.speculation_scenario import simulate_speculation
from tests.simulation.suspension_scenario import simulate_suspensions

BASE_SCENARIOS = (
    simulate_speculation,
    simulate_suspensions,
    simulate_allowed_failures,
    simulate_items,
    simulate_speculation,
    simulate_suspensions,
    simulate_lineages,
    simulate_lowered_limits,
    simulate_pools,
)


def simulate_combination(seed):
    has_segments, has_quota = random.Random(seed).choice([(1, 1), (1, 1), (1, 0), (0, 1)])
    with (
        apply_segments() if has_segments else contextlib.nullcontext(),
        apply_quotas(seed) if has_quota else contextlib.nullcontext(Counter()) as quota_counters,
    ):
        return BASE_SCENARIOS[seed % len(BASE_SCENARIOS)](seed) + quota_counters
