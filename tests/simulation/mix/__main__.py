"""Simulate the benchmark's mix, one process per seed, and print slowdowns and bytes.

100 workers for 30 s take about 40 s of CPU time per seed.
"""

import argparse
import math
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from benchmarks.workloads.arrivals import MAX_RUN_SIZE, generate_arrivals
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.options import add_stall_arguments
from benchmarks.workloads.shapes import compute_depths
from tests.simulation import environment
from tests.simulation.mix.cluster import Cluster
from tests.simulation.mix.waits import group_tasks_by_worker, measure_critical_path
from tests.simulation.system_scenario import patch_global_state

SLOT_COUNT = 8
MAX_RUN_SIZE_PER_WORKER = 6
DRAIN_TIMEOUT_S = 120


class RunFigures(NamedTuple):
    shape_name: str
    task_count: int
    slowdown: float
    moved_size: float
    path_times_s: Counter
    slot_s: float


def simulate_mix(options, seed, cluster=None):
    count, cluster, runs = options.workers, cluster or Cluster(seed), []
    cluster.stall_share, cluster.is_speculative = options.stall_share, options.speculative
    arrivals = generate_arrivals(
        seed,
        options.rate * count,
        options.duration,
        options.scale,
        mix_name=options.mix,
        max_run_size=options.max_run_size or min(MAX_RUN_SIZE_PER_WORKER * count, MAX_RUN_SIZE),
    )
    users = list(dict.fromkeys(arrival.user for arrival in arrivals))

    def submit_run(arrival):
        workflow = arrival.build_workflow()
        version = users.index(arrival.user) % MIXES[options.mix].code_version_count
        names = [f"step {depth} of {version}" for depth in compute_depths(workflow.shape)]
        run = cluster.submit_run(
            workflow.shape, workflow.durations_s, workflow.sizes, names, arrival.user
        )
        bound_s = sum(workflow.durations_s) / (count * SLOT_COUNT)
        runs.append((arrival.shape_name, run, max(bound_s, workflow.compute_critical_path_s())))

    with patch_global_state(cluster, seed), patch.object(environment, "MAX_STEP_COUNT", math.inf):
        shares = [cluster.clock.random.triangular(1 / 2, 4 / 3, 7 / 6) for _ in range(count)]
        link_rates = [share * options.link_mb_per_s * 1e6 for share in shares]
        cluster.start_nodes(options.shards, SLOT_COUNT, link_rates)
        cluster.message_counts.clear()
        for arrival in arrivals:
            cluster.clock.call_later(arrival.time_s, submit_run, arrival)
        cluster.clock.run_for(options.duration)
        assert cluster.clock.run_until(
            lambda: all(run.finished_at for _, run, _ in runs), DRAIN_TIMEOUT_S
        )
    tasks_by_worker = group_tasks_by_worker(cluster.runs.values())
    return [
        RunFigures(
            name,
            len(run.shape),
            (run.finished_at - run.submitted_at + options.client_s) / bound_s,
            sum(copy.received_size for copies in run.copies for copy in copies[1:]),
            measure_critical_path(run, tasks_by_worker, SLOT_COUNT),
            run.slot_s,
        )
        for name, run, bound_s in runs
    ]


def simulate_seed(options, seed):
    cluster = Cluster(seed)
    return (
        simulate_mix(options, seed, cluster),
        cluster.message_counts,
        cluster.load_totals,
        cluster.attempt_counts,
    )


def describe_messages(task_count, message_counts, load_totals):
    """`wrong_spare_share` is of the passed loads with a spare slot, whose worker had none."""
    counts = [("messages", message_counts.total()), *message_counts.most_common(8)]
    counts.append(("passed_loads", load_totals["count"]))
    return " ".join(f"{name}={count / task_count:.2f}" for name, count in counts) + (
        f" load_age_s={load_totals['age_s'] / max(load_totals['busy_count'], 1):.2f}"
        f" wrong_spare_share={load_totals['wrong_count'] / max(load_totals['spare_count'], 1):.2f}"
    )


def describe_runs(runs):
    slowdowns = sorted(run.slowdown for run in runs)
    size = sum(run.moved_size for run in runs) / sum(run.task_count for run in runs)
    times_s = sum((run.path_times_s for run in runs), Counter())
    return (
        f"runs={len(runs)} mean={statistics.mean(slowdowns):.2f} "
        f"p50={statistics.median(slowdowns):.2f} p99={slowdowns[int(0.99 * len(runs))]:.2f} "
        f"mb_per_task={size / 1e6:.2f} slot_s={sum(run.slot_s for run in runs):.0f} "
    ) + " ".join(f"{name}_s={time_s / len(runs):.2f}" for name, time_s in times_s.items())


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mix", choices=MIXES, default="caldera")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--shards", type=int, default=10)
    parser.add_argument("--rate", type=float, default=15, help="tasks per second and worker")
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--max-run-size", type=int, help="by default 6 per worker, up to 6,000")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--link-mb-per-s", type=float, default=300, help="the mean of the workers")
    parser.add_argument("--client-s", type=float, default=0, help="added to each run's latency")
    add_stall_arguments(parser)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    return parser.parse_args(arguments)


def main():
    options = parse_options()
    with ProcessPoolExecutor() as pool:
        results, *counters = zip(
            *pool.map(partial(simulate_seed, options), options.seeds), strict=True
        )
    runs = [run for result in results for run in result]
    for name in sorted({run.shape_name for run in runs}):
        print(f"{name:18}", describe_runs([run for run in runs if run.shape_name == name]))
    print(f"{'all':18}", describe_runs(runs))
    *totals, attempt_counts = [sum(items, Counter()) for items in counters]
    if attempt_counts:
        print(f"{'attempts':18}", *[f"{name}={count}" for name, count in attempt_counts.items()])
    print(f"{'per task':18}", describe_messages(sum(run.task_count for run in runs), *totals))


if __name__ == "__main__":
    main()
