"""Run `experiments/placement/model.py` on the busiest periods of a long run, in parallel.

PYTHONPATH=. python cluster_model.py SEED PERIOD_COUNT [MODULE.CONSTANT=VALUE,... ...]
"""

import multiprocessing
import sys
from collections import Counter
from dataclasses import replace

import numpy as np

from benchmarks.workloads.arrivals import generate_arrivals
from experiments.placement import model

DURATION_S, PERIOD_S, WARM_UP_S, TAIL_S = 755, 18, 6, 3


def simulate_period(seed, start_s, settings):
    model.apply_settings(filter(None, settings.split(",")))
    arrivals = [
        replace(arrival, time_s=arrival.time_s - start_s + WARM_UP_S)
        for arrival in generate_arrivals(seed, 15_000, DURATION_S, 0.001)
        if -WARM_UP_S <= arrival.time_s - start_s < PERIOD_S + TAIL_S
    ]
    slowdowns = zip(arrivals, model.simulate_slowdowns(seed, arrivals), strict=True)
    return [x for item, x in slowdowns if 0 <= item.time_s - WARM_UP_S < PERIOD_S], model.counts


def main():
    seed, period_count, policies = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
    loads = Counter()
    for arrival in generate_arrivals(seed, 15_000, DURATION_S, 0.001):
        loads[arrival.time_s // PERIOD_S * PERIOD_S] += arrival.build_workflow.args[1]
    start_times = [start_s for start_s, _ in loads.most_common(2 * period_count)[::2]]
    with multiprocessing.Pool(maxtasksperchild=1) as pool:
        jobs = [
            pool.starmap_async(simulate_period, [(seed, start, policy) for start in start_times], 1)
            for policy in policies
        ]
        for policy, job in zip(policies, jobs, strict=True):
            slowdowns = np.concatenate([samples for samples, _ in job.get()])
            counts = sum((counts for _, counts in job.get()), Counter())
            task_count = counts.pop("CommitTask")
            print(
                *(f"{value:.2f}" for value in np.quantile(slowdowns, [0.5, 0.9, 0.97, 0.99, 1])),
                f"over_1.5={np.sum(slowdowns > 1.5)}/{len(slowdowns)}",
                *(f"{name}={count / task_count:.2f}" for name, count in sorted(counts.items())),
                policy,
            )


if __name__ == "__main__":
    main()
