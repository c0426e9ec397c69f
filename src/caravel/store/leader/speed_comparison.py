"""Finds the workers that are much slower than their group's median, from their own reports.

A low rate of transfers can be a peer's fault, so only a probe makes a link slow.
See journal/worker-speeds.md.
"""

import dataclasses
import logging
import math
import time

from caravel.protocol.identifiers import get_worker_host
from caravel.protocol.speeds import (
    LINK_DIRECTIONS,
    MIN_PROBE_PEER_COUNT,
    LinkDirection,
    ProbeLink,
    SpeedReport,
    SpeedResource,
    SpeedVerdict,
    WorkerSpeed,
)
from caravel.store.leader.sessions import WorkerGroup, WorkerSession

logger = logging.getLogger(__name__)

COMPARISON_TICK_COUNT = 2
# Shares of the median. A slow worker has recovered at `RECOVERY_FACTOR` times its threshold.
SLOW_CPU_SHARE = 1 / 1.5
SLOW_LINK_SHARE = 0.42
RECOVERY_FACTOR = 1.2
MIN_CPU_SPEED_GAP = 0.15  # On a saturated machine all speeds are low, and their ratios are noise.
MAX_CPU_FACTOR = 20.0
# Counts of consecutive comparisons. If all workers slow down, the first to report is no outlier.
CONFIRMATION_COUNT = 3
RECOVERY_COUNT = 10
MIN_GROUP_SIZE = 3
# But at least one worker. On shared hosts the limit is always reached, so it is capacity lost.
MAX_SLOW_WORKER_SHARE = 0.05
# At that limit, a slow worker's share of its threshold counts this much, as each swap moves tasks.
INCUMBENT_WEIGHT = 0.8
REFERENCE_RATE_COUNT = 8  # With fewer rates, unmeasured links are probed to get a median.
SUFFICIENT_RATE_FACTOR = 1.5  # Times the threshold: the rate at which a probe can end.
PROBE_PEER_COUNT = 4
PROBE_PEER_SAMPLE_SIZE = 32
WORKERS_PER_PROBE = 250  # Each comparison starts one probe for this many workers.
# Between the probes of one link. It doubles with each one.
MIN_PROBE_INTERVAL_S = 2.0
MAX_PROBE_INTERVAL_S = 8.0


@dataclasses.dataclass(slots=True)
class _LinkState:
    probed_rate: float = math.inf  # Kept only while the worker's rate stays low.
    probed_at: float = -math.inf
    probe_interval_s: float = 0.0


@dataclasses.dataclass(slots=True, eq=False)
class _WorkerRecord:
    session: WorkerSession
    speed: WorkerSpeed  # The last report, with this leader's verdict.
    links: dict[LinkDirection, _LinkState]
    slow_count: int = 0  # Of the latest consecutive comparisons, as is `healthy_count`.
    healthy_count: int = 0


def _compute_median(values: list[float]) -> float:
    return sorted(values)[len(values) // 2] if len(values) >= MIN_GROUP_SIZE else 0.0


class SpeedComparison:
    """Does nothing while no report arrives and no worker is near a threshold."""

    def __init__(self) -> None:
        self._groups: dict[WorkerGroup, _GroupComparison] = {}

    def handle_report(self, session: WorkerSession, report: SpeedReport) -> None:
        if (comparison := self._groups.get(session.group)) is None:
            comparison = self._groups[session.group] = _GroupComparison(session.group)
        comparison.add_report(session, report)

    def handle_tick(self, tick_count: int) -> None:
        for comparison in () if tick_count % COMPARISON_TICK_COUNT else self._groups.values():
            if comparison.has_new_report or comparison.suspects:
                comparison.compare_workers()


class _GroupComparison:
    def __init__(self, group: WorkerGroup) -> None:
        self.has_new_report = False
        self.suspects: dict[_WorkerRecord, None] = {}  # Slow, or below a recovery threshold.
        self._group = group
        self._records: dict[WorkerSession, _WorkerRecord] = {}
        self._median_cpu_speed = 0.0
        self._thresholds: dict[SpeedResource, float] = {}

    def add_report(self, session: WorkerSession, report: SpeedReport) -> None:
        speed = session.speed = report.speed
        if record := self._records.get(session):  # The report may have crossed a verdict.
            speed.slow_resources = record.speed.slow_resources
            speed.cpu_factor, record.speed = record.speed.cpu_factor, speed
        else:  # The verdict of an earlier leader holds until this one changes it.
            links = {direction: _LinkState() for direction in LINK_DIRECTIONS}
            record = self._records[session] = _WorkerRecord(session, speed, links)
        for direction, link in record.links.items():
            is_inherited = direction in speed.slow_resources and link.probed_at == -math.inf
            if is_inherited or direction == report.probed_direction:
                link.probed_rate = speed.get_link_rate(direction)
        self.suspects[record] = None
        self.has_new_report = True

    def compare_workers(self) -> None:
        probes: list[tuple[float, _WorkerRecord, LinkDirection]] = []  # The lowest first.
        if self.has_new_report:
            self.has_new_report = False
            probes += self._update_thresholds()
        candidates = []
        for record in list(self.suspects):
            if not record.session.is_available:
                del self.suspects[record]
                self.has_new_report = True  # The medians still include it.
                continue
            shares = self._list_low_shares(record, probes)
            record.slow_count = record.slow_count + 1 if shares else 0
            record.healthy_count = 0 if shares else record.healthy_count + 1
            resources = record.speed.slow_resources
            is_confirmed = record.slow_count >= CONFIRMATION_COUNT or shares.keys() != {"cpu"}
            if shares and (resources or is_confirmed):  # A probe has confirmed a slow link.
                weight = INCUMBENT_WEIGHT if resources else 1.0
                candidates.append((weight * min(shares.values()), record, tuple(shares)))
            elif resources and record.healthy_count < RECOVERY_COUNT:
                candidates.append((1.0, record, resources))
            elif resources:
                self._set_verdict(record, ())
            elif not self._is_near_threshold(record.speed):
                del self.suspects[record]
        worker_count = len(self._group.sessions)
        max_count = max(int(MAX_SLOW_WORKER_SHARE * worker_count), worker_count >= MIN_GROUP_SIZE)
        candidates.sort(key=lambda candidate: candidate[0])
        for rank, (_, record, resources) in enumerate(candidates):
            self._set_verdict(record, resources if rank < max_count else ())
        self._start_probes(probes, math.ceil(worker_count / WORKERS_PER_PROBE))

    def _update_thresholds(self) -> list[tuple[float, _WorkerRecord, LinkDirection]]:
        """Return the probes of unmeasured links that a median needs."""
        for session in [session for session in self._records if not session.is_available]:
            del self._records[session]
        records, probes = list(self._records.values()), []
        median = self._median_cpu_speed = _compute_median([x.speed.cpu_speed for x in records])
        self._thresholds["cpu"] = min(SLOW_CPU_SHARE * median, median - MIN_CPU_SPEED_GAP)
        for direction in LINK_DIRECTIONS:
            all_rates = [record.speed.get_link_rate(direction) for record in records]
            rates: list[float] = list(filter(None, all_rates))
            self._thresholds[direction] = SLOW_LINK_SHARE * _compute_median(rates)
            if 0 < len(rates) < REFERENCE_RATE_COUNT:
                probes += [
                    (1.0, record, direction)
                    for record, rate in zip(records, all_rates, strict=True)
                    if not rate
                ]
        for record in records:
            if self._is_near_threshold(record.speed):
                self.suspects[record] = None
        return probes

    def _is_near_threshold(self, speed: WorkerSpeed) -> bool:
        thresholds = self._thresholds
        return (
            speed.cpu_speed < thresholds["cpu"]
            or 0 < speed.receive_rate < thresholds["downlink"]
            or 0 < speed.send_rate < thresholds["uplink"]
        )

    def _list_low_shares(
        self, record: _WorkerRecord, probes: list[tuple[float, _WorkerRecord, LinkDirection]]
    ) -> dict[SpeedResource, float]:
        """Return each slow resource's share of its threshold, and add the low links to `probes`."""
        speed = record.speed
        shares: dict[SpeedResource, float] = {}

        def compute_share(resource: SpeedResource, value: float) -> float:
            factor = RECOVERY_FACTOR if resource in speed.slow_resources else 1.0
            threshold = factor * self._thresholds[resource]
            return value / threshold if threshold > 0 else math.inf

        if (share := compute_share("cpu", speed.cpu_speed)) < 1:
            shares["cpu"] = share
        for direction, link in record.links.items():
            if (share := compute_share(direction, speed.get_link_rate(direction) or math.inf)) >= 1:
                link.probed_rate = math.inf
            elif compute_share(direction, link.probed_rate) < 1:
                shares[direction] = share
                probes.append((1.0, record, direction))
            else:
                probes.append((share, record, direction))
        return shares

    def _set_verdict(self, record: _WorkerRecord, resources: tuple[SpeedResource, ...]) -> None:
        speed, cpu_factor = record.speed, 1.0
        if "cpu" in resources:
            cpu_speed = max(speed.cpu_speed, self._median_cpu_speed / MAX_CPU_FACTOR, 0.01)
            cpu_factor = round(max(self._median_cpu_speed / cpu_speed, 1.0), 1)
        if resources != speed.slow_resources:
            worker_id = record.session.registration.worker_id
            logger.info("worker_id=%s has slow_resources=%s: %s", worker_id, resources, speed)
        elif cpu_factor == speed.cpu_factor:
            return
        speed.slow_resources, speed.cpu_factor = resources, cpu_factor
        record.session.connection.send(SpeedVerdict(resources, cpu_factor))

    def _start_probes(
        self, probes: list[tuple[float, _WorkerRecord, LinkDirection]], max_count: int
    ) -> None:
        now = time.monotonic()
        for _, record, direction in sorted(probes, key=lambda probe: probe[0]):
            link = record.links[direction]
            if (age_s := now - link.probed_at) < link.probe_interval_s:
                continue
            interval_s = 2 * link.probe_interval_s if age_s < 2 * MAX_PROBE_INTERVAL_S else 0.0
            link.probe_interval_s = min(max(interval_s, MIN_PROBE_INTERVAL_S), MAX_PROBE_INTERVAL_S)
            link.probed_at = now
            if len(peer_ids := self._choose_peers(record.session)) >= MIN_PROBE_PEER_COUNT:
                rate = int(SUFFICIENT_RATE_FACTOR * self._thresholds[direction])
                record.session.connection.send(ProbeLink(direction, peer_ids, rate))
            if not (max_count := max_count - 1):
                return

    def _choose_peers(self, session: WorkerSession) -> list[str]:
        """Return one worker of each of a few other hosts."""
        peers = session.list_peer_loads(self._group.sample_fast_sessions(PROBE_PEER_SAMPLE_SIZE))
        peer_ids = {get_worker_host(load.worker_id): load.worker_id for load in peers}
        peer_ids.pop(get_worker_host(session.registration.worker_id), None)
        return list(peer_ids.values())[:PROBE_PEER_COUNT]
