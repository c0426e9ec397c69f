"""Spreads the leaders of the shards over the store machines."""

import contextlib
import gc
import logging
import threading
from collections import Counter
from collections.abc import Iterator

from caravel.cluster.inspection import (
    ReplicaReport,
    find_leaders,
    merge_shard_map,
    probe_cluster,
    probe_replicas,
    run_coroutine,
)
from caravel.cluster.polling import poll_until
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import TransferLeadership
from caravel.protocol.errors import CaravelError, ClusterUnavailableError
from caravel.store_client.probe import probe_replica

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 10.0
_MIN_STABLE_PROBE_COUNT = 3
_BACKOFF_PROBE_COUNT = 360
_TRANSFER_TIMEOUT_S = 10.0


class TransferSchedule:
    """Delays transfers until consecutive probes agree, so that none occurs in a rolling restart.

    Each transfer within the last `_BACKOFF_PROBE_COUNT` probes doubles the delay, which bounds the
    elections that a host causes if it keeps losing its leaderships.
    """

    def __init__(self) -> None:
        self._probe_index = self._change_index = 0
        self._transfer_indices: list[int] = []
        self._candidate_terms: dict[str, int] = {}

    def select_due_targets(self, reports: list[ReplicaReport]) -> list[ReplicaReport]:
        """Record the `reports` of one probe, and return the replicas that should now take over."""
        self._probe_index += 1
        terms = {
            report.name: report.status.term
            for report in reports
            if report.status is not None and _can_lead(report)
        }
        if terms != self._candidate_terms:
            self._candidate_terms, self._change_index = terms, self._probe_index
        min_index = self._probe_index - _BACKOFF_PROBE_COUNT
        self._transfer_indices = [index for index in self._transfer_indices if index > min_index]
        stable_count = self._probe_index - self._change_index
        if stable_count < _MIN_STABLE_PROBE_COUNT << len(self._transfer_indices):
            return []
        if targets := _choose_targets(reports):
            self._transfer_indices.append(self._probe_index)
            self._change_index = self._probe_index
        return targets


@contextlib.contextmanager
def balance_leaders_periodically(config: ClusterConfig, address: str) -> Iterator[None]:
    """On a thread, balance all shards whenever the replica at `address` leads its own."""
    stop_request, schedule = threading.Event(), TransferSchedule()

    def probe_until_stopped() -> None:
        while not stop_request.wait(PROBE_INTERVAL_S):
            try:
                status = run_coroutine(probe_replica(address, config.credentials))
                if status.is_leader and len(status.shards) > 1:
                    current = merge_shard_map(config, status.get_shard_map())
                    _start_transfers(current, schedule.select_due_targets(probe_replicas(current)))
                    gc.collect()  # The probes leave their TLS buffers in reference cycles.
            except (OSError, CaravelError) as error:
                logger.debug("cannot balance the leaders: %r", error)

    threading.Thread(target=probe_until_stopped, name="caravel-balance", daemon=True).start()
    try:
        yield
    finally:
        stop_request.set()


def balance_leaders(config: ClusterConfig) -> None:
    """Spread the leaders of the shards that have one over the hosts."""
    config, reports = probe_cluster(config)
    targets = _choose_targets(reports)
    _start_transfers(config, targets)
    names = {target.name for target in targets}
    if not poll_until(lambda: names <= find_leaders(probe_replicas(config)), _TRANSFER_TIMEOUT_S):
        raise ClusterUnavailableError(
            f"not all of {sorted(names)} lead after timeout_s={_TRANSFER_TIMEOUT_S}; "
            "check them with `caravel shard status`"
        )


def _start_transfers(config: ClusterConfig, targets: list[ReplicaReport]) -> None:
    for target in targets:
        call_shard(config, target.shard_index, TransferLeadership(target.replica_index))


def _can_lead(report: ReplicaReport) -> bool:
    return (
        (status := report.status) is not None
        and status.is_log_verified
        and status.leader_index is not None  # None if it is partitioned from the leader.
        and not status.is_disk_full
    )


def _choose_targets(reports: list[ReplicaReport]) -> list[ReplicaReport]:
    current_names = find_leaders(reports)
    return [leader for leader in choose_leaders(reports) if leader.name not in current_names]


def choose_leaders(reports: list[ReplicaReport]) -> list[ReplicaReport]:
    """Return for each shard a verified replica, so that the hosts' leader counts are most even."""
    current_names = find_leaders(reports)
    leaders = {report.shard_index: report for report in reports if report.name in current_names}
    candidates = list(filter(_can_lead, reports))
    while transfers := _find_transfer_chain(leaders, candidates):
        leaders |= {report.shard_index: report for report in transfers}
    return [leaders[shard_index] for shard_index in sorted(leaders)]


def _find_transfer_chain(
    leaders: dict[int, ReplicaReport], candidates: list[ReplicaReport]
) -> list[ReplicaReport]:
    """Return new leaders that move one leadership to a host with at least two fewer, if any."""
    leader_counts = Counter(leader.host for leader in leaders.values())
    for source_host, source_count in leader_counts.most_common():
        # A breadth-first search. The hosts inside a chain gain one leader and lose one.
        chains: dict[str, list[ReplicaReport]] = {source_host: []}
        queue = [source_host]
        for host in queue:
            if leader_counts[host] <= source_count - 2:
                return chains[host]
            for candidate in candidates:
                leader = leaders.get(candidate.shard_index)
                if leader and leader.host == host and candidate.host not in chains:
                    chains[candidate.host] = [*chains[host], candidate]
                    queue.append(candidate.host)
    return []
