"""A central scheduler with no cost for decisions, messages or transfers."""

import heapq
import math
from dataclasses import dataclass

from benchmarks.workloads.arrivals import Arrival

MEAN_DURATION_S = 0.425
RUN_SIZE_WEIGHT = 6.0


@dataclass
class _Run:
    durations_s: list[float]
    successors: list[list[int]]
    pending_counts: list[int]
    deadlines: list[float]
    unfinished_task_count: int


def _create_run(arrival: Arrival, slot_count: int) -> _Run:
    workflow = arrival.build_workflow()
    shape = workflow.shape
    successors: list[list[int]] = [[] for _ in shape]
    base = arrival.time_s + RUN_SIZE_WEIGHT * len(shape) * MEAN_DURATION_S / slot_count
    deadlines: list[float] = []
    for index, inputs in enumerate(shape):
        deadlines.append(max(map(deadlines.__getitem__, inputs), default=base) + MEAN_DURATION_S)
        for input_index in inputs:
            successors[input_index].append(index)
    return _Run(workflow.durations_s, successors, list(map(len, shape)), deadlines, len(shape))


def simulate_ideal_latencies(arrivals: list[Arrival], slot_count: int) -> list[float]:
    """Return each run's latency under one global queue in deadline order."""
    latencies_s = [math.inf] * len(arrivals)
    events = [(arrival.time_s, run_index, -1) for run_index, arrival in enumerate(arrivals)]
    heapq.heapify(events)
    queue: list[tuple[float, int, int]] = []
    runs: dict[int, _Run] = {}
    free_count = slot_count
    while events:
        now_s, run_index, task_index = heapq.heappop(events)
        if task_index < 0:
            run = runs[run_index] = _create_run(arrivals[run_index], slot_count)
            candidates = range(len(run.deadlines))
        else:
            run = runs[run_index]
            free_count += 1
            candidates = run.successors[task_index]
            for successor in candidates:
                run.pending_counts[successor] -= 1
            run.unfinished_task_count -= 1
            if not run.unfinished_task_count:
                latencies_s[run_index] = now_s - arrivals[run_index].time_s
                del runs[run_index]
        for index in candidates:
            if not run.pending_counts[index]:
                heapq.heappush(queue, (run.deadlines[index], run_index, index))
        while free_count and queue:
            _, run_index, index = heapq.heappop(queue)
            free_count -= 1
            heapq.heappush(events, (now_s + runs[run_index].durations_s[index], run_index, index))
    return latencies_s
