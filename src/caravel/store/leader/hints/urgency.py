"""The order of runs: least remaining work first, with each user's runs counted together."""

import math
import time
from collections import defaultdict
from dataclasses import dataclass, field

from caravel.protocol.leader_messages import BacklogReport

# At twice its ideal duration, a run ranks with a new one of 1/16 of its work, so none starves.
AGING_WEIGHT = 4.0
# A user's other runs count only if they exceed the work that the whole pool does in this time.
UNCOUNTED_BACKLOG_S = 1.0
# A finished run counts until this share of the pool would have done its work, for a limited time.
UNCOUNTED_POOL_SHARE = 0.25
MAX_USAGE_LIFETIME_S = 60.0
MIN_WORK_S = 1e-6
REPORT_LIFETIME_S = 3.0

_BacklogKey = tuple[str, str]  # The user and the pool.


def compute_urgency_key(
    work_s: float, projected_duration_s: float, bound_s: float, ready_share: float = 1.0
) -> float:
    """Return ln(remaining work) - 4 ln(projected slowdown). The lowest key goes first.

    `ready_share` is of the uncommitted tasks. A narrow stage, such as a lone root, takes few slots
    and delays all the rest of its run, so the work counts less.
    """
    slowdown = max(projected_duration_s / max(bound_s, MIN_WORK_S), 1.0)
    work_s = max(work_s * math.sqrt(ready_share), MIN_WORK_S)
    return math.log(work_s) - AGING_WEIGHT * math.log(slowdown)


@dataclass(slots=True)
class UserBacklog:
    """The unfinished and the recently finished runs of one user in one pool."""

    run_count: int = 0
    work_s: float = 0.0  # Slot time.
    remote: dict[int, tuple[int, float]] = field(default_factory=dict)  # Both, by other shard.
    usage_expiry_time: float = 0.0  # When the finished runs of all shards no longer count.
    unreported_usage_s: float = 0.0  # Of the runs that finished here since the last report.
    finished_time_s: float = 0.0  # Slot time per slot, of the finished runs of all shards.
    unreported_time_s: float = 0.0  # This shard's part of it since the last report.

    def add_usage(self, usage_s: float) -> None:
        """Count finished runs whose work takes the whole pool `usage_s`, as in a leaky bucket."""
        now = time.monotonic()
        lifetime_s = max(self.usage_expiry_time - now, 0.0) + usage_s / UNCOUNTED_POOL_SHARE
        self.usage_expiry_time = now + min(lifetime_s, MAX_USAGE_LIFETIME_S)

    def compute_recent_usage_s(self) -> float:
        return max(self.usage_expiry_time - time.monotonic(), 0.0) * UNCOUNTED_POOL_SHARE

    def compute_fair_work_s(
        self, remaining_work_s: float, finished_work_s: float, slot_count: int
    ) -> float:
        """Return the user's recent slot time, plus a bound on that until one of the runs ends.

        Splitting more than `UNCOUNTED_BACKLOG_S` into many small runs therefore lowers no key.
        """
        other_work_s = max(self.compute_total_work_s() - remaining_work_s, 0.0)
        recent_work_s = self.compute_recent_usage_s() * slot_count
        if other_work_s + recent_work_s <= UNCOUNTED_BACKLOG_S * slot_count:
            return remaining_work_s
        other_count = self.run_count - 1 + sum([count for count, _ in self.remote.values()])
        other_work_s = min(other_work_s, other_count * (remaining_work_s + finished_work_s))
        return remaining_work_s + other_work_s + recent_work_s

    def compute_total_work_s(self) -> float:
        return self.work_s + sum([work_s for _, work_s in self.remote.values()])


class UserBacklogs:
    """Each user's backlog on this shard, and on the others as their leaders last reported it."""

    def __init__(self) -> None:
        self._backlogs: defaultdict[_BacklogKey, UserBacklog] = defaultdict(UserBacklog)
        self._reports: dict[int, tuple[float, list[_BacklogKey]]] = {}  # With the expiry time.

    def add_run(self, user: str, pool: str) -> UserBacklog:
        backlog = self._backlogs[user, pool]
        backlog.run_count += 1
        return backlog

    def remove_run(self, user: str, pool: str, work_s: float, usage_s: float) -> None:
        """`work_s` is the run's unfinished slot time, and `usage_s` its total time per slot."""
        backlog = self._backlogs[user, pool]
        backlog.run_count -= 1
        backlog.work_s -= work_s
        backlog.finished_time_s += usage_s
        backlog.unreported_time_s += usage_s
        usage_s = min(usage_s, UNCOUNTED_BACKLOG_S)  # So one large run delays no later small run.
        backlog.add_usage(usage_s)
        backlog.unreported_usage_s += usage_s

    def build_report(self, shard_index: int) -> BacklogReport:
        """Each finished run is in one report only."""
        rows = []
        for key, backlog in self._backlogs.items():
            if backlog.run_count or backlog.unreported_usage_s:
                finished_times_s = backlog.unreported_usage_s, backlog.unreported_time_s
                rows.append((*key, backlog.run_count, backlog.work_s, *finished_times_s))
                backlog.unreported_usage_s = backlog.unreported_time_s = 0.0
        return BacklogReport(shard_index, rows)

    def apply_report(self, report: BacklogReport) -> None:
        self._remove_report(report.shard_index)
        for user, pool, run_count, work_s, usage_s, finished_time_s in report.backlogs:
            backlog = self._backlogs[user, pool]
            backlog.remote[report.shard_index] = run_count, work_s
            backlog.finished_time_s += finished_time_s
            if usage_s:
                backlog.add_usage(usage_s)
        keys = [row[:2] for row in report.backlogs]
        self._reports[report.shard_index] = time.monotonic() + REPORT_LIFETIME_S, keys

    def remove_expired_entries(self) -> None:
        """The runs of a shard without a leader use no slots, so its report expires too."""
        now = time.monotonic()
        for shard_index, (expiry_time, _) in list(self._reports.items()):
            if expiry_time <= now:
                self._remove_report(shard_index)
        for key, backlog in list(self._backlogs.items()):
            if not (backlog.run_count or backlog.remote or backlog.unreported_usage_s) and (
                backlog.usage_expiry_time <= now
            ):
                del self._backlogs[key]

    def _remove_report(self, shard_index: int) -> None:
        for key in self._reports.pop(shard_index, (0.0, ()))[1]:
            del self._backlogs[key].remote[shard_index]
