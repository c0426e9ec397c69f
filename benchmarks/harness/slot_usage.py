"""How much slot time was idle while ready tasks waited."""

from collections import Counter
from typing import Any

import numpy as np

SAMPLES_PER_S = 50

Overlaps = tuple[int, list[int]]
"""The index of the first sample since the Unix epoch, and a count for each sample from it on."""


def count_overlaps(intervals: list[tuple[float, float]]) -> Overlaps:
    """Count the `(start_time, end_time)` intervals that contain each sample time."""
    starts, ends = np.ceil(np.array(intervals).T * SAMPLES_PER_S).astype(np.int64)
    ends = np.maximum(starts, ends)  # The two times can be from different clocks.
    first_index = starts.min()
    changes = -np.bincount(ends - first_index)
    np.add.at(changes, starts - first_index, 1)
    return int(first_index), np.cumsum(changes).tolist()


def summarize_slot_usage(run_details: list[dict[str, Any]], slot_count: int) -> dict[str, float]:
    """Return fractions of all slot time from the first ready task to the last finished one."""

    def sum_overlaps(name: str) -> Counter[int]:
        totals: Counter[int] = Counter()
        for details in run_details:
            first_index, counts = details[name]
            totals.update(dict(enumerate(counts, first_index)))
        return totals

    waiting_counts, running_counts = sum_overlaps("waiting_tasks"), sum_overlaps("running_tasks")
    capacity = slot_count * (max(running_counts) - min(waiting_counts) + 1)
    idle_total = sum(
        min(waiting_count, max(slot_count - running_counts[index], 0))
        for index, waiting_count in waiting_counts.items()
    )
    return {
        "busy_slot_fraction": round(running_counts.total() / capacity, 3),
        "idle_slot_fraction_while_tasks_wait": round(idle_total / capacity, 3),
    }


def compute_busy_fraction(
    run_details: list[dict[str, Any]], slot_count: int, start_time: float, end_time: float
) -> float:
    """Return the share of the slot time from `start_time` to `end_time` in committed tasks."""
    indices = range(int(start_time * SAMPLES_PER_S), int(end_time * SAMPLES_PER_S))
    total = 0
    for details in run_details:
        first_index, counts = details.get("running_tasks", (0, []))
        total += sum(count for index, count in enumerate(counts, first_index) if index in indices)
    return round(total / (slot_count * len(indices)), 3)
