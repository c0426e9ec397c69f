"""Spreads the leaders of the shards over the store machines."""

from collections import Counter

from caravel.cluster.inspection import ReplicaReport, find_leaders, probe_cluster, probe_replicas
from caravel.cluster.polling import poll_until
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import TransferLeadership
from caravel.protocol.errors import ClusterUnavailableError

_TRANSFER_TIMEOUT_S = 10.0


def balance_leaders(config: ClusterConfig) -> None:
    """Spread the leaders of the shards that have one over the hosts."""
    config, reports = probe_cluster(config)
    current_names = find_leaders(reports)
    targets = [leader for leader in choose_leaders(reports) if leader.name not in current_names]
    for target in targets:
        call_shard(config, target.shard_index, TransferLeadership(target.replica_index))
    names = {target.name for target in targets}
    if not poll_until(lambda: names <= find_leaders(probe_replicas(config)), _TRANSFER_TIMEOUT_S):
        raise ClusterUnavailableError(
            f"not all of {sorted(names)} lead after timeout_s={_TRANSFER_TIMEOUT_S}; "
            "check them with `caravel shard status`"
        )


def choose_leaders(reports: list[ReplicaReport]) -> list[ReplicaReport]:
    """Return for each shard a verified replica, so that the hosts' leader counts are most even."""
    current_names = find_leaders(reports)
    leaders = {report.shard_index: report for report in reports if report.name in current_names}
    candidates = [report for report in reports if report.is_verified]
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
