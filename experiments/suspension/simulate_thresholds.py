"""Simulate the mix with other thresholds of suspension.

python -m experiments.suspension.simulate_thresholds MIN_REMAINING_S MIN_URGENCY_LEAD [OPTION...]
"""

import sys

from caravel.protocol import suspensions
from caravel.worker.scheduling import suspension_policy
from tests.simulation.mix.__main__ import describe_runs, parse_options, simulate_seed

suspension_policy.MIN_REMAINING_S, suspensions.MIN_URGENCY_LEAD = map(float, sys.argv[1:3])
options, runs, suspension_count = parse_options(sys.argv[3:]), [], 0
for seed in options.seeds:
    seed_runs, _, _, attempt_counts = simulate_seed(options, seed)
    runs += seed_runs
    suspension_count += attempt_counts["suspended"]
    print(f"{seed=}", *describe_runs(seed_runs).split()[:4], flush=True)
print("small", *describe_runs([run for run in runs if run.task_count < 80]).split()[:4])
print("all", *describe_runs(runs).split()[:5], f"{suspension_count=}", end=" ")
print(f"task_count={sum(run.task_count for run in runs)}")
