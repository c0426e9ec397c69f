"""Run many seeds: python -m tests.simulation raft --seed-count 100000 --process-count 12"""

import argparse
import functools
import multiprocessing
import sys
import traceback
from collections import Counter
from functools import partial

from tests.simulation.allowed_failure_scenario import simulate_allowed_failures
from tests.simulation.combined_scenario import simulate_combination
from tests.simulation.item_scenario import simulate_items
from tests.simulation.lineage_scenario import simulate_lineages
from tests.simulation.lowered_limits import simulate_lowered_limits
from tests.simulation.pool_scenario import simulate_pools
from tests.simulation.quota_scenario import simulate_quotas
from tests.simulation.raft_scenario import simulate_raft
from tests.simulation.schedule_scenario import simulate_schedules
from tests.simulation.segments_scenario import simulate_segments
from tests.simulation.speculation_scenario import simulate_speculation
from tests.simulation.stripe_scenario import simulate_stripes
from tests.simulation.suspension_scenario import simulate_suspensions
from tests.simulation.system_scenario import simulate_system

SCENARIOS = {
    "raft": simulate_raft,
    "system": simulate_system,
    "dynamic": functools.partial(simulate_system, is_dynamic=True),
    "items": simulate_items,
    "limited": functools.partial(simulate_system, is_dynamic=True, has_limits=True),
    "lineages": simulate_lineages,
    "pools": simulate_pools,
    "quotas": simulate_quotas,
    "speculation": simulate_speculation,
    "schedules": simulate_schedules,
    "stripes": simulate_stripes,
    "suspensions": simulate_suspensions,
    "failures": simulate_allowed_failures,
}
ALL_SCENARIOS = SCENARIOS | {  # These have tests of their own.
    "lowered": simulate_lowered_limits,
    "segments": simulate_segments,
    "combined": simulate_combination,
}
MAX_TRACEBACK_COUNT = 2


def run_seed(scenario, seed):
    try:
        return seed, ALL_SCENARIOS[scenario](seed), None
    except Exception:
        return seed, Counter(), traceback.format_exc()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=ALL_SCENARIOS)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--process-count", type=int, default=None)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    totals, failure_count = Counter(), 0
    with multiprocessing.get_context("fork").Pool(arguments.process_count) as pool:
        for seed, counters, error in pool.imap(partial(run_seed, arguments.scenario), seeds, 10):
            totals += counters
            if error is not None:
                failure_count += 1
                detail = error if failure_count <= MAX_TRACEBACK_COUNT else error.splitlines()[-1]
                print(f"{seed=}: {detail}", flush=True)
    print(", ".join(f"{name}: {count}" for name, count in sorted(totals.items())))
    print(f"{failure_count} of {len(seeds)} seeds failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
