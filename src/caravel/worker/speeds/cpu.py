"""Measures the share of a core per slot that this worker's tasks can get.

No term depends on the tasks, so an idle worker is comparable with a busy one.
"""

import contextlib
import math
import operator
import os
import statistics
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from caravel.configuration.machine_capacity import get_cpu_quota
from caravel.executor.process_status import CLOCK_TICK_S
from caravel.worker.data.clock import Clock

SAMPLE_COUNT = 3  # The median ignores one pause, however long.
# An idle machine has no steal time. So a worker that is slow because of it spins this long in each
# sample, until it has recovered.
PROBE_DURATION_S = 0.1
MIN_PROBED_STEAL_SHARE = 0.1
# Neighbors fill the cores of an idle worker, but cannot keep them all from its tasks.
MIN_FREE_CORE_SHARE = 0.3
IDLE_QUOTA_INTERVAL_S = 7.0  # Reading the quota costs more than the rest of a sample.
MAX_ROW_SIZE = 256  # Of /proc/stat, whose rows of cores follow their total.


class CoreTimes(NamedTuple):
    """The first columns of /proc/stat, in clock ticks. See proc_stat(5)."""

    user: int = 0
    nice: int = 0
    system: int = 0
    idle: int = 0
    iowait: int = 0
    irq: int = 0
    softirq: int = 0
    steal: int = 0

    def compute_steal_share(self) -> float:
        """Return the share of the requested time that the hypervisor has withheld."""
        requested_count = sum(self) - self.idle - self.iowait
        return self.steal / max(requested_count, PROBE_DURATION_S / CLOCK_TICK_S)

    def compute_neighbor_share(self) -> float:
        """Return the share of the cores that processes of a higher priority have used.

        Workers and executors have a positive niceness, so their time is in `nice`, not `user`. The
        kernel's time is not counted, since it may be for this worker's transfers.
        """
        return self.user / max(sum(self) - self.steal, 1)


def _read_core_times(descriptor: int, cores: set[int]) -> CoreTimes:
    text = os.pread(descriptor, MAX_ROW_SIZE * (max(cores) + 2), 0)
    total_row, *rows = text.partition(b"\nintr")[0].splitlines()
    if len(rows) == len(cores) and b"\nintr" in text:
        rows = [total_row]
    else:
        rows = [row for row in rows[: max(cores) + 1] if int(row[3 : row.index(b" ")]) in cores]
    columns = zip(*[row.split()[1 : 1 + len(CoreTimes._fields)] for row in rows], strict=True)
    return CoreTimes(*[sum(map(int, column)) for column in columns])


class CpuMeter:
    """Implements `CpuSampler`."""

    def __init__(
        self,
        clock: Clock,
        slot_count: int,
        take_stalled_share: Callable[[], float],
        is_busy: Callable[[], bool],
        root: Path = Path("/"),
    ) -> None:
        self._clock = clock
        self._slot_count = slot_count
        self._take_stalled_share = take_stalled_share
        self._is_busy = is_busy
        self._root = root
        self._stat_descriptor = os.open(root / "proc/stat", os.O_RDONLY)
        self._quota, self._quota_read_at = math.inf, -math.inf
        self._cores: set[int] = set()  # Of `_times`.
        self._times = CoreTimes()
        self._speeds = deque([1.0] * SAMPLE_COUNT, maxlen=SAMPLE_COUNT)
        self._steal_shares = deque([0.0], maxlen=SAMPLE_COUNT)
        self._probe_end_time = 0.0

    def measure_speed(self, is_slow: bool) -> float:
        now = self._clock.get_time()
        if is_slow or self._is_busy() or now >= self._quota_read_at + IDLE_QUOTA_INTERVAL_S:
            with contextlib.suppress(OSError):  # For example, no file descriptor is free.
                self._quota, self._quota_read_at = get_cpu_quota(self._root), now
        self._add_sample()
        if is_slow and max(self._steal_shares) > MIN_PROBED_STEAL_SHARE:
            self._probe_end_time = now + PROBE_DURATION_S
            self._spin_event_loop()
        return statistics.median(self._speeds)

    def _add_sample(self) -> None:
        cores = os.sched_getaffinity(0)
        times, interval_times = _read_core_times(self._stat_descriptor, cores), CoreTimes()
        if cores == self._cores:  # `iowait` can decrease.
            interval_times = CoreTimes(*[max(x, 0) for x in map(operator.sub, times, self._times)])
        self._cores, self._times = cores, times
        needed_count = min(self._slot_count, len(cores))
        free_count = len(cores) * (1 - interval_times.compute_neighbor_share())
        free_share = max(free_count / needed_count, MIN_FREE_CORE_SHARE)
        core_share = min(free_share, self._quota / needed_count, 1.0)
        self._steal_shares.append(interval_times.compute_steal_share())
        # Steal time also makes timers late, so the two shares overlap.
        lost_share = max(self._steal_shares[-1], self._take_stalled_share())
        self._speeds.append(core_share * (1 - lost_share))

    def _spin_event_loop(self) -> None:
        if self._clock.get_time() < self._probe_end_time:
            self._clock.call_later(0, self._spin_event_loop)
