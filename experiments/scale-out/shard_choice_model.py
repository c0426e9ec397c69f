"""The mix on unlimited slots, where each shard leader is a FIFO server with a fixed cost per task.

A run goes to the shard with the fewest outstanding tasks among `sample_size` random ones.
Usage: PYTHONPATH=. python shard_choice_model.py TASK_RATE SHARD_COUNT COST_US SAMPLE_SIZE...
"""

import heapq
import random
import sys

from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.arrivals import generate_arrivals

ARRIVAL, FINISH, COMMIT = range(3)


def simulate_slowdowns(arrival_times, workflows, shard_count, cost_s, sample_size):
    generator = random.Random(0)
    events = [(time_s, ARRIVAL, run_index, 0) for run_index, time_s in enumerate(arrival_times)]
    outstanding_counts, busy_until = [0] * shard_count, [0.0] * shard_count
    runs, slowdowns = {}, {}
    while events:
        now, kind, run_index, task_index = heapq.heappop(events)
        workflow, ready_indices = workflows[run_index], []
        if kind == ARRIVAL:
            candidates = generator.sample(range(shard_count), sample_size)
            shard_index = min(candidates, key=outstanding_counts.__getitem__)
            outstanding_counts[shard_index] += len(workflow.shape)
            successors = [[] for _ in workflow.shape]
            for index, inputs in enumerate(workflow.shape):
                for input_index in inputs:
                    successors[input_index].append(index)
            runs[run_index] = shard_index, successors, list(map(len, workflow.shape))
            ready_indices = [index for index, inputs in enumerate(workflow.shape) if not inputs]
        shard_index, successors, pending_counts = runs[run_index]
        if kind == FINISH:
            busy_until[shard_index] = max(busy_until[shard_index], now) + cost_s
            heapq.heappush(events, (busy_until[shard_index], COMMIT, run_index, task_index))
        elif kind == COMMIT:
            outstanding_counts[shard_index] -= 1
            slowdowns[run_index] = now - arrival_times[run_index]
            for index in successors[task_index]:
                pending_counts[index] -= 1
                if not pending_counts[index]:
                    ready_indices.append(index)
        for index in ready_indices:
            heapq.heappush(events, (now + workflow.durations_s[index], FINISH, run_index, index))
    return [
        value / workflows[index].compute_critical_path_s() for index, value in slowdowns.items()
    ]


if __name__ == "__main__":
    task_rate, shard_count, cost_us, *sample_sizes = map(int, sys.argv[1:])
    arrivals = generate_arrivals(2, task_rate, 40, 0.001)
    load = [item.time_s for item in arrivals], [item.build_workflow() for item in arrivals]
    for sample_size in sample_sizes:
        slowdowns = simulate_slowdowns(*load, shard_count, cost_us / 1e6, sample_size)
        print(task_rate, shard_count, cost_us, sample_size, summarize_samples(slowdowns))
