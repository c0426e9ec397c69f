"""Print the executor starts per task of the ideal scheduler, if no executor ever exits.

A user then needs as many executors as it ever runs tasks at once, wherever those tasks run.
Usage, from the repository's root: PYTHONPATH=. python count_ideal_starts.py WORKERS RATE SECONDS
"""

import heapq
import sys
from collections import Counter
from types import SimpleNamespace

from benchmarks.harness import ideal
from benchmarks.workloads.arrivals import generate_arrivals

worker_count, rate, duration_s = map(int, sys.argv[1:])
arrivals = generate_arrivals(302, rate, duration_s, payload_scale=0.001, mix_name="caldera")
running_counts, peak_counts, task_counts, event_heaps = Counter(), Counter(), Counter(), []


def record_event_heap(heap):
    event_heaps.append(heap)
    heapq.heapify(heap)


def push_item(heap, item):
    if heap is event_heaps[0]:
        user = arrivals[item[1]].user
        task_counts[user] += 1
        running_counts[user] += 1
        peak_counts[user] = max(peak_counts[user], running_counts[user])
    heapq.heappush(heap, item)


def pop_item(heap):
    item = heapq.heappop(heap)
    if heap is event_heaps[0] and item[2] >= 0:
        running_counts[arrivals[item[1]].user] -= 1
    return item


ideal.heapq = SimpleNamespace(heapify=record_event_heap, heappush=push_item, heappop=pop_item)
ideal.simulate_ideal_latencies(arrivals, 8 * worker_count)
print(f"starts_per_task={peak_counts.total() / task_counts.total():.3f}")
