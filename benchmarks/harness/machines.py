"""Samples of a machine's CPUs, disks and links, from the kernel's counters."""

import itertools
import threading
import time
from collections import defaultdict
from typing import Any, Self

import msgspec
import numpy as np
import psutil

from benchmarks.harness.resources import read_cpu_times_s, read_used_memory_gb
from benchmarks.harness.statistics import summarize_samples

SAMPLE_INTERVAL_S = 1.0
LINK_SERIES_NAMES = "sent_bytes", "received_bytes"

Series = dict[str, list[float]]
"""Cumulative counters, and `memory_gb`, at each of the Unix times in `time`."""


class Machine(msgspec.Struct):
    """A machine, or a network namespace, which has only link samples."""

    role: str
    host: str
    series: Series
    link_mb_per_s: float | None = None
    probe_s: float | None = None  # See `task_time.measure_probe_s`.
    cpu_s: dict[str, float] = {}  # By the role of the process.
    busiest_process_cpu_s: float = 0.0
    log_text: str = ""

    def compute_utilizations(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return the fractions of the interval's capacity that this machine has samples for."""
        rates = {
            name: float(np.diff(np.interp([start_time, end_time], self.series["time"], values))[0])
            / (end_time - start_time)
            for name, values in self.series.items()
        }
        utilizations = {}
        if rates.get("cpu_total_s"):  # It is 0 if the samples start after the interval.
            utilizations["cpu"] = rates["cpu_busy_s"] / rates["cpu_total_s"]
            utilizations["steal"] = rates["cpu_steal_s"] / rates["cpu_total_s"]
            utilizations["disk"] = rates["disk_busy_s"]
        if self.link_mb_per_s:
            utilizations["sending"] = rates["sent_bytes"] / (1e6 * self.link_mb_per_s)
            utilizations["receiving"] = rates["received_bytes"] / (1e6 * self.link_mb_per_s)
        return utilizations

    def compute_moved_size(self) -> float:
        """Return the mean of the bytes sent and received, which counts each transfer once."""
        return sum(self.series[name][-1] - self.series[name][0] for name in LINK_SERIES_NAMES) / 2


class MachineMeter:
    def __init__(self) -> None:
        self.series: Series = defaultdict(list)
        self.link_series: defaultdict[str, Series] = defaultdict(lambda: defaultdict(list))
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _sample_periodically(self) -> None:
        self._add_sample()
        while not self._is_stopped.wait(SAMPLE_INTERVAL_S):
            self._add_sample()
        self._add_sample()

    def _add_sample(self) -> None:
        disks = psutil.disk_io_counters()
        sample = read_cpu_times_s() | {
            "time": time.time(),
            "disk_busy_s": disks.busy_time / 1e3 if disks else 0.0,
            "memory_gb": read_used_memory_gb(),
        }
        for name, value in sample.items():
            self.series[name].append(value)
        for interface, counters in psutil.net_io_counters(pernic=True).items():
            series = self.link_series[interface]
            series["time"].append(sample["time"])
            series["sent_bytes"].append(counters.bytes_sent)
            series["received_bytes"].append(counters.bytes_recv)


def summarize_links(machines: list[Machine], end_time: float, task_count: int) -> dict[str, Any]:
    """A utilization sample is one direction of one link for one interval before `end_time`."""
    utilizations = [
        (end_size - start_size) / ((sample_end_time - start_time) * machine.link_mb_per_s * 1e6)
        for machine in machines
        for name in LINK_SERIES_NAMES
        for (start_time, start_size), (sample_end_time, end_size) in itertools.pairwise(
            zip(machine.series["time"], machine.series[name], strict=True)
        )
        if start_time < end_time
    ]
    moved_size = sum(machine.compute_moved_size() for machine in machines)
    return {
        "moved_kb_per_task": round(moved_size / task_count / 1e3, 1),
        "mean_utilization": round(sum(utilizations) / len(utilizations), 3),
        "utilization": summarize_samples(utilizations),
    }
