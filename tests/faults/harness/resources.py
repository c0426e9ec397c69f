"""Samples of every node's memory, descriptors and WAL size, and whether they stay flat."""

import collections
import contextlib
import csv
import random
import statistics
import time
from array import array

import psutil

# A series is flat if it grows by at most `_MAX_GROWTH_RATIO` plus its metric's margin.
_MAX_GROWTH_RATIO = 0.1
_GROWTH_MARGINS = {"heap_mib": 4, "shared_mib": 16, "descriptors": 8, "wal_mib": 16}
_MIN_SAMPLE_COUNT = 8


def draw_sample_interval(max_interval_s):
    """A fixed interval aliases the nodes' periodic heap trimming into a slope (journal/soak.md)."""
    return random.uniform(0, max_interval_s)


class ResourceSampler:
    """Appends each sample to `resources.csv` in `directory`."""

    def __init__(self, directory):
        self._directory = directory
        self._started_at = time.monotonic()
        self._sample_count = 0
        self._pids = {}
        self._series = {}  # Node name to metric to the values of the node's current process.
        self._append_rows([("elapsed_s", "node", "pid", "metric", "value")])

    def sample_nodes(self, nodes):
        """`nodes` has the name, pid and data directory of each node."""
        self._sample_count += 1
        elapsed_s, rows = round(time.monotonic() - self._started_at, 1), []
        for name, pid, directory in nodes:
            if self._pids.get(name) != pid:
                self._pids[name] = pid
                self._series[name] = collections.defaultdict(lambda: array("f"))
            with contextlib.suppress(psutil.Error, FileNotFoundError):
                for metric, value in _measure_node(pid, directory).items():
                    self._series[name][metric].append(value)
                    rows.append((elapsed_s, name, pid, metric, round(value, 2)))
        self._append_rows(rows)

    def summarize_growth(self):
        """Compare the medians of the third and fourth quarter of the samples, per process.

        Returns a row per role and metric with the node that grew most. A process that started in
        the second half is not covered.
        """
        quarter = self._sample_count // 4
        groups = collections.defaultdict(list)
        for name, metrics in self._series.items():
            for metric, values in metrics.items():
                if len(values) >= max(2 * quarter, _MIN_SAMPLE_COUNT):
                    before = round(statistics.median(values[-2 * quarter : -quarter]), 1)
                    after = round(statistics.median(values[-quarter:]), 1)
                    excess = after - before * (1 + _MAX_GROWTH_RATIO) - _GROWTH_MARGINS[metric]
                    groups[name.partition("-")[0], metric].append((excess, name, before, after))
        rows = []
        for (_, metric), measurements in sorted(groups.items()):
            excess, name, before, after = max(measurements)
            rows.append(GrowthRow(metric, len(measurements), name, before, after, excess <= 0))
        return rows

    def _append_rows(self, rows):
        with (self._directory / "resources.csv").open("a", newline="") as output_file:
            csv.writer(output_file).writerows(rows)


GrowthRow = collections.namedtuple(
    "GrowthRow", "metric node_count worst_node third_quarter fourth_quarter is_flat"
)


def _measure_node(pid, directory):
    process = psutil.Process(pid)
    memory = process.memory_info()
    values = {
        "heap_mib": (memory.rss - memory.shared) / 2**20,
        "shared_mib": memory.shared / 2**20,
        "descriptors": process.num_fds(),
    }
    if wal_paths := list(directory.glob("wal.*")):
        values["wal_mib"] = sum(path.stat().st_size for path in wal_paths) / 2**20
    return values
