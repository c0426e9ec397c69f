"""Reports a worker's speeds to the leader that compares them, and applies its verdict. No I/O."""

import math
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from caravel.protocol.speeds import (
    SPEED_SHARD_INDEX,
    CpuLimit,
    LinkDirection,
    ProbeLink,
    SpeedReport,
    SpeedVerdict,
    WorkerSpeed,
)
from caravel.transport.flow_control.link_meter import PeakRate
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.scheduler import Scheduler

# A smaller change waits for `REFRESH_INTERVAL_S`. It is within the hysteresis of a verdict.
REPORTED_CPU_CHANGE = 0.1
REPORTED_RATE_CHANGE = 0.25  # A share of the larger rate.
REFRESH_INTERVAL_S = 10.0


class CpuSampler(Protocol):
    def measure_speed(self, is_slow: bool) -> tuple[float, CpuLimit | None]:
        """Return `cpu_speed` and `cpu_limit`. `is_slow` is the verdict on the CPU."""


class LinkProber(Protocol):
    def probe_link(self, request: ProbeLink, on_rate: Callable[[int], None], /) -> None:
        """Call `on_rate` later with the bytes per second, or never if too few peers answer."""


class SpeedReporter:
    """Keeps `WorkerState.speed` current. The host calls `handle_tick` each heartbeat interval."""

    def __init__(
        self,
        scheduler: Scheduler,
        host: SchedulerHost,
        cpu: CpuSampler,
        prober: LinkProber,
        peak_rates: dict[LinkDirection, PeakRate],
    ) -> None:
        self._scheduler = scheduler
        self._host = host
        self._cpu = cpu
        self._prober = prober
        self._peak_rates = peak_rates
        self._speed = scheduler.state.speed
        self._reported_speed, self._reported_at = WorkerSpeed(), -math.inf
        self._probe_count, self._slow_s, self._counted_at = 0, 0.0, 0.0
        self._shard_indices: set[int] = set()

    def handle_store_connect(self, shard_index: int) -> None:
        self._shard_indices.add(shard_index)
        if shard_index == SPEED_SHARD_INDEX:
            self._send_report()

    def handle_tick(self) -> None:
        speed, reported = self._speed, self._reported_speed
        cpu_speed, speed.cpu_limit = self._cpu.measure_speed("cpu" in speed.slow_resources)
        speed.cpu_speed = round(cpu_speed, 2)
        speed.start_delay_s = round(self._scheduler.state.start_delay_s, 3)
        self._update_rates()
        if speed != reported and (
            abs(speed.cpu_speed - reported.cpu_speed) >= REPORTED_CPU_CHANGE
            or not math.isclose(
                speed.receive_rate, reported.receive_rate, rel_tol=REPORTED_RATE_CHANGE
            )
            or not math.isclose(speed.send_rate, reported.send_rate, rel_tol=REPORTED_RATE_CHANGE)
            or self._host.get_time() >= self._reported_at + REFRESH_INTERVAL_S
        ):
            self._send_report()

    def handle_message(self, message: SpeedVerdict | ProbeLink) -> None:
        if isinstance(message, ProbeLink):
            self._start_probe(message)
            return
        speed = self._speed
        self._count_slow_time()
        was_slow = bool(speed.slow_resources)
        speed.slow_resources, speed.cpu_factor = message.slow_resources, message.cpu_factor
        if was_slow != bool(speed.slow_resources):
            for shard_index in self._shard_indices:
                self._scheduler.send_load(shard_index)

    def get_metrics(self) -> dict[str, float]:
        speed = self._speed
        return {
            "worker_slow": int(bool(speed.slow_resources)),
            "worker_slow_seconds_total": self._count_slow_time(),
            "worker_cpu_speed": speed.cpu_speed,
            "worker_start_delay_seconds": speed.start_delay_s,
            "worker_downlink_bytes_per_second": speed.receive_rate,
            "worker_uplink_bytes_per_second": speed.send_rate,
            "worker_link_probes_total": self._probe_count,
        }

    def _count_slow_time(self) -> float:
        now = self._host.get_time()
        if self._speed.slow_resources:
            self._slow_s += now - self._counted_at
        self._counted_at = now
        return self._slow_s

    def _start_probe(self, request: ProbeLink) -> None:
        def report_rate(rate: int) -> None:
            self._probe_count += 1
            self._peak_rates[request.direction].reset_rate(rate)
            self._update_rates()
            self._send_report(request.direction)

        self._prober.probe_link(request, report_rate)

    def _update_rates(self) -> None:
        self._speed.receive_rate = self._peak_rates["downlink"].rate
        self._speed.send_rate = self._peak_rates["uplink"].rate

    def _send_report(self, probed_direction: LinkDirection | None = None) -> None:
        self._reported_speed, self._reported_at = replace(self._speed), self._host.get_time()
        report = SpeedReport(self._reported_speed, probed_direction)
        self._host.send_to_store(SPEED_SHARD_INDEX, report)
