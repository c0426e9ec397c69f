"""Blocking queries about a cluster's replicas. They work inside a running event loop too."""

import asyncio
import contextlib
import copy
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from caravel.cluster.layout import get_replica_name
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import ReplicaStatus
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, ConfigurationError
from caravel.protocol.membership import Membership
from caravel.protocol.shard_map import ShardMap
from caravel.store_client.probe import probe_replica
from caravel.transport.addresses import split_address
from caravel.transport.connection import CONNECT_ERRORS
from caravel.transport.credentials import Credentials
from caravel.transport.metrics import NodeMetrics, fetch_metrics

_PROBE_TIMEOUT_S = 1.0
_HEALTH_PROBE_TIMEOUT_S = 2.0  # A replica that is behind answers after one second.
_PROBE_CONCURRENCY = 128
_Result = TypeVar("_Result")


class ReplicaReport(NamedTuple):
    shard_index: int
    replica_index: int
    address: str
    status: ReplicaStatus | None
    error: Exception | None  # Why `status` is None.
    other_status: ReplicaStatus | None = None  # Of another replica that answered at `address`.

    @property
    def name(self) -> str:
        return get_replica_name(self.shard_index, self.replica_index)

    @property
    def host(self) -> str:
        return split_address(self.address)[0]

    @property
    def is_verified(self) -> bool:
        return self.status is not None and self.status.is_verified

    def describe_state(self) -> str:
        if self.status is None:
            return "down"
        if not self.status.is_verified:
            return "unverified"
        return "leader" if self.status.is_leader else "follower"

    def describe_problem(self) -> str | None:
        if self.status is None:
            return str(self.error) or "no answer before the timeout"
        if (problem := self.status.stall_reason or self.status.health_problem) is not None:
            return problem
        if self.status.is_leader and len(self.status.shards) <= self.shard_index:
            return f"takes no runs until `caravel shard add --shard {self.shard_index}`"
        if lost_blob_count := self.status.lost_blob_count:
            return f"no replica has {lost_blob_count=} blobs; restore blobs/, or delete their runs"
        return self.status.bucket_conflict


def run_coroutine(coroutine: Coroutine[Any, Any, _Result]) -> _Result:
    """Run `coroutine` on another thread, because a notebook's thread already has an event loop."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


def probe_replicas(config: ClusterConfig, checks_health: bool = True) -> list[ReplicaReport]:
    """Ask all replicas for their status at once."""
    timeout_s = _HEALTH_PROBE_TIMEOUT_S if checks_health else _PROBE_TIMEOUT_S

    async def build_report(shard_index: int, replica_index: int, address: str) -> ReplicaReport:
        try:
            status = await probe_replica(address, config.credentials, timeout_s, checks_health)
        except CONNECT_ERRORS as error:
            return ReplicaReport(shard_index, replica_index, address, None, error)
        if (status.shard_index, status.replica_index) != (shard_index, replica_index):
            name = get_replica_name(status.shard_index, status.replica_index)
            mismatch = ConfigurationError(
                f"{name} answers at address={address}; correct it with `caravel shard replace`"
            )
            return ReplicaReport(shard_index, replica_index, address, None, mismatch, status)
        return ReplicaReport(shard_index, replica_index, address, status, None)

    async def gather_reports() -> list[ReplicaReport]:
        return await asyncio.gather(
            *(
                build_report(shard_index, replica_index, address)
                for shard_index, addresses in enumerate(config.shards)
                for replica_index, address in enumerate(addresses)
            )
        )

    return run_coroutine(gather_reports())


def probe_metrics(addresses: list[str], credentials: Credentials) -> dict[str, NodeMetrics]:
    """Return the metrics of the nodes at `addresses` that answer."""
    reports: dict[str, NodeMetrics] = {}
    remaining_addresses = iter(addresses)

    async def probe_remaining() -> None:
        for address in remaining_addresses:
            with contextlib.suppress(*CONNECT_ERRORS):
                reports[address] = await fetch_metrics(
                    address, credentials, _HEALTH_PROBE_TIMEOUT_S
                )

    async def probe_concurrently() -> None:
        await asyncio.gather(*(probe_remaining() for _ in range(_PROBE_CONCURRENCY)))

    run_coroutine(probe_concurrently())
    return reports


def find_leaders(reports: list[ReplicaReport]) -> set[str]:
    """Return the names of the shard leaders. Of two claims to one shard, the later term wins."""
    claims = sorted(
        (report.status.term, report.shard_index, report.name)
        for report in reports
        if report.status is not None and report.status.is_leader
    )
    return set({shard_index: name for _, shard_index, name in claims}.values())


def merge_shard_map(config: ClusterConfig, published: ShardMap) -> ClusterConfig:
    """Return a copy of `config` with the new and the newer entries of `published`."""
    shard_map = config.build_shard_map()
    added_count, merged = len(shard_map.shards), copy.deepcopy(config)
    for index in shard_map.merge_newer_entries(published):
        addresses = shard_map.shards[index]
        if index < added_count:  # A shard's own entry omits the replicas that it is still adding.
            addresses += config.shards[index][len(addresses) :]
        if merged.shards[index : index + 1] != [addresses]:
            merged.shards[index : index + 1] = [addresses]
            merged.raise_min_membership_version(index, shard_map.versions[index][1])
    merged.unadded_shards = [
        item for item in config.unadded_shards if item >= len(shard_map.shards)
    ]
    return merged


def _list_statuses(reports: list[ReplicaReport]) -> list[ReplicaStatus]:
    return [status for report in reports if (status := report.status or report.other_status)]


def find_membership(reports: list[ReplicaReport], shard_index: int) -> Membership | None:
    """Return the newest membership that a replica of `shard_index` has applied."""
    memberships = [
        status.membership for status in _list_statuses(reports) if status.shard_index == shard_index
    ]
    return max(memberships, key=lambda membership: membership.version, default=None)


def probe_cluster(config: ClusterConfig) -> tuple[ClusterConfig, list[ReplicaReport]]:
    """Return the current shard map and its replicas' reports. Raise if no replica answers."""
    reports = probe_replicas(config)
    statuses = _list_statuses(reports)
    if not statuses:
        for report in reports:
            if isinstance(report.error, CaravelError):
                raise report.error
        raise ClusterUnavailableError(
            f"no replica of shards={config.shards} answers; "
            "start them with `caravel up` or `caravel store`"
        )
    current = copy.deepcopy(config)
    for status in statuses:
        if status.shard_index not in config.unadded_shards:
            current = merge_shard_map(current, status.get_shard_map())
    # Another `caravel shard init` of the same index can have been added instead of this file's.
    all_reports = [
        report
        for report in reports
        if report.shard_index not in config.unadded_shards
        or report.address in current.shards[report.shard_index]
    ]
    # An old cluster file can name retired machines, which know only their own successors.
    while True:
        for shard_index in range(len(current.shards)):
            if membership := find_membership(all_reports, shard_index):
                current.shards[shard_index] = membership.list_addresses()
        if current.shards == config.shards:
            return current, reports
        config = copy.deepcopy(current)
        all_reports += (reports := probe_replicas(config))
