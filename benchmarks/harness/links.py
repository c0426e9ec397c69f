"""The traffic of network interfaces, from the kernel's counters, so equal for every engine."""

import itertools
import threading
from collections import defaultdict
from typing import Any, Self

import psutil

from benchmarks.harness.statistics import summarize_samples

SAMPLE_INTERVAL_S = 1.0

LinkSamples = list[tuple[int, int]]
"""An interface's cumulative bytes in each direction, once per `SAMPLE_INTERVAL_S`."""


class LinkMeter:
    def __init__(self) -> None:
        self.links: defaultdict[str, LinkSamples] = defaultdict(list)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_links, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _sample_links(self) -> None:
        while True:
            is_last_sample = self._is_stopped.is_set()
            for name, counters in psutil.net_io_counters(pernic=True).items():
                self.links[name].append((counters.bytes_sent, counters.bytes_recv))
            if is_last_sample:
                return
            self._is_stopped.wait(SAMPLE_INTERVAL_S)


def summarize_links(
    links: list[LinkSamples], link_mb_per_s: float, duration_s: float, task_count: int
) -> dict[str, Any]:
    """A utilization sample is one direction of one link for one interval of `duration_s`."""
    directions = [direction for link in links for direction in zip(*link, strict=True)]
    sample_count = int(duration_s / SAMPLE_INTERVAL_S) + 1
    utilizations = [
        (end_size - start_size) / (SAMPLE_INTERVAL_S * link_mb_per_s * 1e6)
        for sizes in directions
        for start_size, end_size in itertools.pairwise(sizes[:sample_count])
    ]
    moved_size = sum(sizes[-1] - sizes[0] for sizes in directions) / 2
    return {
        "moved_kb_per_task": round(moved_size / task_count / 1e3, 1),
        "mean_utilization": round(sum(utilizations) / len(utilizations), 3),
        "utilization": summarize_samples(utilizations),
    }
