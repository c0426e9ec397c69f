"""The production policy on a model of a pool: the mix's graphs, and a scheduler without costs.

The load is a tenth for 120 s, the mix's peak for 180 s, and a tenth for 300 s. The run with the
least work goes first. Busy slots are packed on the oldest workers, so surplus workers are idle.
Usage: python -m experiments.autoscaling.model_fleet
"""

import heapq
import itertools
import math

from benchmarks.workloads.arrivals import generate_arrivals
from caravel.cluster.autoscaling import policy
from caravel.protocol.client_messages import PoolInfo, PoolReport, PoolWorker
from caravel.protocol.lifetimes import NodeLifetime

MAX_WORKER_COUNT, SLOT_COUNT = 100, 8
PHASES = [(0, 120, 150), (120, 180, 1500), (300, 300, 150)]  # (start_s, duration_s, task_rate)
DURATION_S, POLL_INTERVAL_S = 600, 0.5


def build_runs():
    runs = []
    for seed, (start_s, duration_s, rate) in enumerate(PHASES, 71):
        for item in generate_arrivals(seed, rate, duration_s, 0.001, None, "caldera", 900, 600):
            workflow = item.build_workflow()
            successors = [[] for _ in workflow.shape]
            for index, inputs in enumerate(workflow.shape):
                for source in inputs:
                    successors[source].append(index)
            work_s = sum(workflow.durations_s)
            bound_s = max(
                workflow.compute_critical_path_s(), work_s / MAX_WORKER_COUNT / SLOT_COUNT
            )
            runs.append((start_s + item.time_s, workflow, successors, work_s, bound_s))
    return runs


def simulate_fleet(runs, min_count, boot_s, up_delay_s, down_delay_s):
    settings = policy.ScalingSettings(min_count, MAX_WORKER_COUNT, up_delay_s, down_delay_s, 300)
    state, names = policy.ScalingState(), itertools.count()
    workers = {str(next(names)): NodeLifetime() for _ in range(min_count)}
    events = [(run[0], "arrival", index, 0) for index, run in enumerate(runs)] + [(0, "poll", 0, 0)]
    heapq.heapify(events)
    counters = [list(map(len, run[1].shape)) for run in runs]
    remaining_counts = list(map(len, counters))
    ready, slowdowns, running_count, booting_count, start_count, worker_s = [], [], 0, 0, 0, 0
    while len(slowdowns) < len(runs) or events[0][0] < DURATION_S:
        now, kind, run_index, task_index = heapq.heappop(events)
        arrival_s, _, successors, work_s, bound_s = runs[run_index]
        counts, ready_indices = counters[run_index], []
        if kind == "arrival":
            ready_indices = [index for index, count in enumerate(counts) if not count]
        elif kind == "commit":
            running_count -= 1
            for index in successors[task_index]:
                counts[index] -= 1
                ready_indices += [] if counts[index] else [index]
            remaining_counts[run_index] -= 1
            if not remaining_counts[run_index]:
                slowdowns.append((now - arrival_s) / bound_s)
        elif kind == "boot":
            workers[str(next(names))], booting_count = NodeLifetime(now), booting_count - 1
        else:
            info = PoolInfo("", 0, 0, running_count, len(ready))
            info.required_worker_count = (running_count + len(ready)) / SLOT_COUNT
            rows = [
                PoolWorker(name, index * SLOT_COUNT >= running_count, False, lifetime)
                for index, (name, lifetime) in enumerate(workers.items())
            ]
            observation = policy.Observation(now, [PoolReport(info, rows, True, math.inf)])
            state, decision = policy.plan_scaling(settings, state, observation)
            for name in decision.drained_ids:
                del workers[name]
            for _ in range(decision.start_count):
                heapq.heappush(events, (now + boot_s, "boot", 0, 0))
            booting_count += decision.start_count
            start_count += decision.start_count
            worker_s += (now < DURATION_S) * POLL_INTERVAL_S * (len(workers) + booting_count)
            heapq.heappush(events, (now + POLL_INTERVAL_S, "poll", 0, 0))
        for index in ready_indices:
            heapq.heappush(ready, (work_s, run_index, index))
        while ready and running_count < len(workers) * SLOT_COUNT:
            _, run_index, index = heapq.heappop(ready)
            end_s = now + runs[run_index][1].durations_s[index]
            heapq.heappush(events, (end_s, "commit", run_index, index))
            running_count += 1
    slowdowns.sort()
    p50, p99 = (slowdowns[int(share * len(runs))] for share in (0.5, 0.99))
    return f"{worker_s / MAX_WORKER_COUNT / DURATION_S:.0%} | {p50:.2f} | {p99:.2f} | {start_count}"


if __name__ == "__main__":
    all_runs = build_runs()
    print(len(all_runs), "runs,", sum(run[3] for run in all_runs) / SLOT_COUNT, "worker-seconds")
    print(
        "| Minimum | Boot, s | Up delay, s | Down delay, s | Worker-seconds | p50 | p99 | Starts |"
    )
    variants = [(100, 2, 1, 60), (0, 2, 1, 60), (0, 2, 0, 60), (0, 2, 3, 60), (0, 2, 1, 0)]
    variants += [(0, 2, 1, 15), (0, 2, 1, 300), (0, 30, 1, 60), (0, 30, 0, 60), (40, 30, 1, 60)]
    for variant in variants:
        print("|", " | ".join(map(str, variant)), "|", simulate_fleet(all_runs, *variant), "|")
