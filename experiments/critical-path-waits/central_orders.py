"""Compares queue orders under one global queue with fixed delays, without any placement.

Usage: PYTHONPATH=. python experiments/critical-path-waits/central_orders.py 'KEY_EXPRESSION' ...
An expression orders the ready tasks of one height of one run. See `compute_key` for its variables.
"""

import heapq
import logging
import math
import statistics
import sys
from collections import Counter, defaultdict, deque
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial

from benchmarks.workloads.arrivals import generate_arrivals

SLOT_COUNT, COMMIT_S, START_S, KEY_LIFETIME_S, PRIOR_S = 1024, 0.03, 0.025, 0.05, 0.425
VARIABLES = "work,total,ready,slowdown,own,bound,age,path,top,level,width,queued,wait"


class Run:
    def __init__(self, time_s, workflow):
        self.time_s, self.durations_s, shape = time_s, workflow.durations_s, workflow.shape
        self.bound_s = workflow.compute_critical_path_s()
        self.pending_counts = list(map(len, shape))
        self.successors, self.heights = [[] for _ in shape], [0] * len(shape)
        for index in reversed(range(len(shape))):
            for parent in shape[index]:
                self.successors[parent].append(index)
                self.heights[parent] = max(self.heights[parent], self.heights[index] + 1)
        self.widths, self.counts = Counter(self.heights), Counter(self.heights)
        self.means_s = [PRIOR_S] * len(self.widths)
        self.queues, self.ready_count = defaultdict(deque), 0

    def compute_key(self, function, height, now_s):
        counts, age_s, bound_s = +self.counts, now_s - self.time_s, sum(self.means_s)
        top_s, path_s = sum(self.means_s[: max(counts) + 1]), sum(self.means_s[: height + 1])
        return function(
            work=sum(self.means_s[level] * count for level, count in counts.items()),
            total=len(self.heights) * PRIOR_S,
            ready=self.ready_count / counts.total(),
            slowdown=max((age_s + top_s) / bound_s, 1),
            own=(age_s + path_s) / bound_s,
            bound=bound_s,
            age=age_s,
            path=path_s,
            top=top_s,
            level=sum(count for level, count in counts.items() if level >= height),
            width=self.widths[height],
            queued=sum(len(queue) for level, queue in self.queues.items() if level >= height),
            wait=now_s - self.queues[height][0][1],
        )


@cache
def build_workflows(seed):
    logging.disable()
    arrivals = generate_arrivals(seed, 2048, 20, 0.056, None, "caldera", 900, 750)
    return [(arrival.time_s, arrival.build_workflow()) for arrival in arrivals]


def simulate_order(expression, seed):
    function = eval(f"lambda {VARIABLES}: {expression}", {"ln": math.log})
    runs = [Run(*item) for item in build_workflows(seed)]
    events = [(run.time_s + 2 * COMMIT_S, True, index, -1) for index, run in enumerate(runs)]
    queue, free_count, expiry_s, slowdowns = [], SLOT_COUNT, 0, []
    while events:
        now_s, is_commit, run_index, task_index = heapq.heappop(events)
        run = runs[run_index]
        if not is_commit:
            free_count += 1
            heapq.heappush(events, (now_s + COMMIT_S, True, run_index, task_index))
        elif task_index >= 0:
            height = run.heights[task_index]
            run.counts[height] -= 1
            run.ready_count -= 1
            error_s = run.durations_s[task_index] - run.means_s[height]
            run.means_s[height] += error_s / (run.widths[height] - run.counts[height])
            if not run.counts.total():
                slowdowns.append((now_s - run.time_s) / run.bound_s)
        for index in (run.successors[task_index] if task_index >= 0 else [0]) if is_commit else ():
            run.pending_counts[index] -= 1
            if run.pending_counts[index] <= 0:
                height = run.heights[index]
                run.ready_count += 1
                run.queues[height].append((index, now_s))
                if len(run.queues[height]) == 1:
                    key = run.compute_key(function, height, now_s)
                    heapq.heappush(queue, (key, -height, run_index))
        if now_s > expiry_s:
            expiry_s = now_s + KEY_LIFETIME_S
            queue = sorted((runs[i].compute_key(function, -h, now_s), h, i) for _, h, i in queue)
        while free_count and queue:
            _, negative_height, run_index = queue[0]
            tasks = runs[run_index].queues[-negative_height]
            index, _ = tasks.popleft()
            if not tasks:
                heapq.heappop(queue)
            free_count -= 1
            end_s = now_s + START_S + runs[run_index].durations_s[index]
            heapq.heappush(events, (end_s, False, run_index, index))
    return slowdowns


def main():
    with ProcessPoolExecutor(6) as pool:
        for expression in sys.argv[1:]:
            results = list(pool.map(partial(simulate_order, expression), range(1, 13)))
            quantiles = [statistics.quantiles(item, n=100, method="inclusive") for item in results]
            print(
                *(f"p{q}={statistics.mean(x[q - 1] for x in quantiles):.3f}" for q in (50, 90, 99)),
                f"mean={statistics.mean(map(statistics.mean, results)):.3f} {expression}",
                flush=True,
            )


if __name__ == "__main__":
    main()
