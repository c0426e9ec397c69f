"""Measures the share of a core per slot that this worker's tasks can get.

No term uses a task's duration, so a dense tile or a wait for I/O is not slowness.
"""

import contextlib
import math
import operator
import os
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from caravel.configuration.machine_capacity import get_cpu_quota
from caravel.executor.process_status import CLOCK_TICK_S
from caravel.protocol.speeds import CpuLimit
from caravel.worker.data.clock import Clock

SAMPLE_COUNT = 3  # The median ignores one pause, however long.
# An idle machine has no steal time. So a worker that is slow because of it spins this long in each
# sample, and keeps its loss while the spin is stolen from, less `STEAL_LOSS_DECAY` per 3 samples.
STEAL_LOSS_DECAY = 0.02
PROBE_DURATION_S = 0.1
MIN_PROBED_STEAL_SHARE = 0.1
# Neighbors delay tasks only while the cores are nearly saturated. Between these shares of idle
# time they count in part: with a step, workers that share cores could get different speeds.
SATURATED_IDLE_SHARE, UNSATURATED_IDLE_SHARE = 0.05, 0.25
# The cores have idle time again once the tasks have left, so a loss to neighbors falls only by
# this much per sample, unless they shrink. The tasks that then return are the probe.
NEIGHBOR_LOSS_DECAY = 0.007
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

    def compute_saturation(self) -> float:
        idle_share = (self.idle + self.iowait) / max(sum(self), 1)
        ramp_width = UNSATURATED_IDLE_SHARE - SATURATED_IDLE_SHARE
        return min(max((UNSATURATED_IDLE_SHARE - idle_share) / ramp_width, 0.0), 1.0)

    def compute_steal_share(self, min_requested_count: float) -> float:
        """Return the share of the requested time that the hypervisor has withheld."""
        return self.steal / max(sum(self) - self.idle - self.iowait, min_requested_count, 1)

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
        self._samples = deque[tuple[float, CpuLimit | None]](
            [(1.0, None)] * SAMPLE_COUNT, SAMPLE_COUNT
        )
        self._steal_shares = deque([0.0], maxlen=SAMPLE_COUNT)  # Of the requested time.
        self._steal_losses = deque([0.0], maxlen=SAMPLE_COUNT)
        self._probe_end_time = self._neighbor_loss = 0.0

    def measure_speed(self, is_slow: bool) -> tuple[float, CpuLimit | None]:
        now = self._clock.get_time()
        if is_slow or self._is_busy() or now >= self._quota_read_at + IDLE_QUOTA_INTERVAL_S:
            with contextlib.suppress(
                OSError, ValueError
            ):  # For example, no file descriptor is free.
                self._quota, self._quota_read_at = get_cpu_quota(self._root), now
        with contextlib.suppress(OSError, ValueError):  # A hint must not end the worker.
            self._samples.append(self._take_sample(is_slow))
        if is_slow and max(self._steal_losses) > MIN_PROBED_STEAL_SHARE:
            self._probe_end_time = now + PROBE_DURATION_S
            self._spin_event_loop()
        return sorted(self._samples, key=lambda sample: sample[0])[SAMPLE_COUNT // 2]

    def _take_sample(self, is_slow: bool) -> tuple[float, CpuLimit | None]:
        cores = os.sched_getaffinity(0)
        times, interval_times = _read_core_times(self._stat_descriptor, cores), CoreTimes()
        if cores == self._cores:  # `iowait` can decrease.
            interval_times = CoreTimes(*[max(x, 0) for x in map(operator.sub, times, self._times)])
        self._cores, self._times = cores, times
        needed_count = min(self._slot_count, len(cores))
        free_count = len(cores) * (1 - interval_times.compute_neighbor_share())
        max_loss = 1 - min(max(free_count / needed_count, MIN_FREE_CORE_SHARE), 1.0)
        earlier_loss = min(self._neighbor_loss - NEIGHBOR_LOSS_DECAY, max_loss)
        self._neighbor_loss = max(earlier_loss, interval_times.compute_saturation() * max_loss)
        shares: dict[CpuLimit, float] = {
            "other processes": 1 - self._neighbor_loss,
            "cgroup quota": self._quota / needed_count,
            "steal time": 1 - self._measure_steal_loss(interval_times, needed_count, is_slow),
            "stalls": 1 - self._take_stalled_share(),
        }
        # Steal time also makes timers late, so those two overlap, as do the other two.
        speed = min(shares["other processes"], shares["cgroup quota"])
        speed *= min(shares["steal time"], shares["stalls"])
        return speed, min(shares, key=shares.__getitem__) if speed < 1 else None

    def _measure_steal_loss(self, times: CoreTimes, needed_count: int, is_slow: bool) -> float:
        """Tasks that mostly wait lose little, so the share is of at least a core per slot."""
        loss = times.compute_steal_share(sum(times) * needed_count / len(self._cores))
        self._steal_shares.append(times.compute_steal_share(PROBE_DURATION_S / CLOCK_TICK_S))
        if is_slow:
            earlier_loss = max(self._steal_losses) - STEAL_LOSS_DECAY
            loss = max(loss, min(earlier_loss, max(self._steal_shares)))
        self._steal_losses.append(loss)
        return loss

    def _spin_event_loop(self) -> None:
        if self._clock.get_time() < self._probe_end_time:
            self._clock.call_later(0, self._spin_event_loop)
