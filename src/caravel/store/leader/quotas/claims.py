"""Keeps the shards together within each quota.

A shard grants slots only within a claim that every other leader has answered with its own claims.
Of two shards that raise their claims at once, at least one therefore counts the other's.
"""

import dataclasses
import itertools
import random
import time
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from caravel.protocol.quotas import QuotaReport, SlotRequest

# After this time a silent leader is not waited for, until it sends a report again.
ANSWER_TIMEOUT_S = 1.0
# Its claims count for this long, since its tasks keep running through an election.
REPORT_LIFETIME_S = 15.0
REPORT_INTERVAL_S = 1.0


@dataclasses.dataclass(slots=True)
class _Increase:
    request_id: int
    claims: Counter[str]  # The minimum of all reports since the first with `request_id`.
    awaited_indices: set[int]
    deadline: float


class ClaimExchange:
    def __init__(
        self,
        shard_index: int,
        count_shards: Callable[[], int],
        send_report: Callable[[int, QuotaReport], None],
    ) -> None:
        self.report = QuotaReport(shard_index, 0, {}, [])  # The last one that was sent.
        self._count_shards = count_shards
        self._send_report = send_report
        self._peer_reports: dict[int, tuple[float, QuotaReport]] = {}  # With the expiry time.
        self._confirmed_claims = Counter[str]()
        self._increase: _Increase | None = None
        self._silent_indices: set[int] = set()
        self._next_report_time = 0.0
        self._request_ids = itertools.count(random.getrandbits(62))  # Not an earlier leader's.

    def list_peer_requests(self) -> list[SlotRequest]:
        return [item for _, report in self._peer_reports.values() for item in report.requests]

    def count_peer_claims(self, name: str) -> int:
        return sum([report.claims.get(name, 0) for _, report in self._peer_reports.values()])

    def count_permitted_slots(self, name: str, max_slots: int) -> int:
        """Return the slots of the quota up to which this shard may raise its grants."""
        return min(self._confirmed_claims[name], max_slots - self.count_peer_claims(name))

    def publish_claims(
        self, table_digest: int, claims: Counter[str], requests: list[SlotRequest]
    ) -> None:
        report = QuotaReport(self.report.shard_index, table_digest, dict(claims), requests)
        is_changed, self.report = report != self.report, report
        self._confirmed_claims &= claims
        if self._increase:
            self._increase.claims &= claims
        elif claims != self._confirmed_claims:
            awaited_indices = self._list_peer_indices() - self._silent_indices
            deadline = time.monotonic() + ANSWER_TIMEOUT_S
            self._increase = _Increase(next(self._request_ids), claims, awaited_indices, deadline)
            is_changed = True
        if is_changed:
            self._broadcast_report()
            self._finish_increase()

    def handle_report(self, report: QuotaReport) -> None:
        index = report.shard_index
        self._peer_reports[index] = time.monotonic() + REPORT_LIFETIME_S, report
        self._silent_indices.discard(index)
        if self._increase and report.answered_id == self._increase.request_id:
            self._increase.awaited_indices.discard(index)
            self._finish_increase()

    def answer_report(self, report: QuotaReport) -> None:
        self._send_report(report.shard_index, replace(self.report, answered_id=report.request_id))

    def handle_tick(self) -> None:
        now = time.monotonic()
        self._peer_reports = {key: x for key, x in self._peer_reports.items() if x[0] > now}
        if self._increase and now >= self._increase.deadline:
            self._silent_indices |= self._increase.awaited_indices
            self._increase.awaited_indices.clear()
            self._finish_increase()
        if self._increase or (self.report.table_digest and now >= self._next_report_time):
            self._broadcast_report()

    def _list_peer_indices(self) -> set[int]:
        return set(range(self._count_shards())) - {self.report.shard_index}

    def _broadcast_report(self) -> None:
        self._next_report_time = time.monotonic() + REPORT_INTERVAL_S
        increase, report = self._increase, self.report
        for index in sorted(self._list_peer_indices()):
            if increase and index in increase.awaited_indices:
                self._send_report(index, replace(report, request_id=increase.request_id))
            else:
                self._send_report(index, report)

    def _finish_increase(self) -> None:
        if self._increase and not self._increase.awaited_indices:
            self._confirmed_claims, self._increase = self._increase.claims, None
