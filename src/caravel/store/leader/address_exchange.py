"""Corrects this shard's entries of the shard map, which may come from an outdated cluster file."""

import math
import time
from collections import defaultdict
from collections.abc import Callable

from caravel.protocol.client_messages import SetShardAddresses
from caravel.protocol.leader_messages import Acknowledgement, AddressReport
from caravel.protocol.shard_map import ShardMap

REPORT_INTERVAL_S = 1.0
# An entry stays for this long after a leader has confirmed it, unless its shard has moved since.
CONFIRMATION_LIFETIME_S = 3 * REPORT_INTERVAL_S
# `caravel shard add` reaches shard 0 just after the new shard.
MAX_OMISSION_COUNT = 2


class AddressExchange:
    """Each leader reports its own entry to the others, which log it if theirs is outdated.

    A restored copy of a shard reports too, if it reaches the original's other shards.
    """

    def __init__(
        self,
        shard_index: int,
        build_shard_map: Callable[[], ShardMap],
        broadcast_report: Callable[[AddressReport], None],
        log_entry: Callable[[SetShardAddresses], object],
    ) -> None:
        self._shard_index = shard_index
        self._build_shard_map = build_shard_map
        self._broadcast_report = broadcast_report
        self._log_entry = log_entry
        self._next_report_time = start_time = time.monotonic()
        # By shard index: the time and the `address_version` of the last confirming report.
        self._confirmations: dict[int, tuple[float, float]]
        self._confirmations = defaultdict(lambda: (start_time, math.inf))
        self._omission_count = 0  # Consecutive replies of shard 0 whose map lacked this shard.

    def send_due_report(self) -> None:
        if (now := time.monotonic()) < self._next_report_time:
            return
        self._next_report_time = now + REPORT_INTERVAL_S
        index, shard_map = self._shard_index, self._build_shard_map()
        if index < len(shard_map.shards):  # Otherwise this shard is not added yet.
            report = AddressReport(index, shard_map.shards[index], shard_map.versions[index])
            self._broadcast_report(report)

    def handle_report(self, report: AddressReport) -> None:
        index, shard_map, now = report.shard_index, self._build_shard_map(), time.monotonic()
        if max(index, self._shard_index) >= len(shard_map.shards):
            return
        confirmed_at, confirmed_version = self._confirmations[index]
        if report.addresses == shard_map.shards[index]:
            # A higher version is still logged, since it supersedes the reports of old machines.
            self._confirmations[index] = now, report.version[0]
        elif (
            now < confirmed_at + CONFIRMATION_LIFETIME_S and report.version[0] <= confirmed_version
        ):
            return
        known_version = shard_map.versions[index]
        # A move raises `address_version` in every node's file. A copy raises only its own.
        if report.version[0] > max(known_version[0], shard_map.versions[self._shard_index][0]):
            return
        # A file has one `address_version` for all shards, also for those that have not moved.
        version = max(report.version[0], known_version[0]), report.version[1]
        if version > known_version:
            self._log_entry(SetShardAddresses(index, report.addresses, version))

    def handle_acknowledgement(self, shard_index: int, reply: Acknowledgement) -> None:
        if shard_index == 0 and reply.shard_count is not None:
            is_omitted = reply.shard_count <= self._shard_index
            self._omission_count = self._omission_count + 1 if is_omitted else 0

    def describe_omission(self) -> str | None:
        """Return None unless workers cannot learn of this shard, so that its runs would wait."""
        if self._omission_count <= MAX_OMISSION_COUNT:
            return None
        return (
            f"shard=0 does not list shard={self._shard_index}, as after the restore of an older "
            f"backup; run `caravel shard add --shard {self._shard_index}` with its cluster file"
        )
