"""Admission control: refuses new runs before memory or disk run out, heavy users first."""

import random
import shutil
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from caravel.protocol import limits
from caravel.protocol.errors import ClusterOverloadedError
from caravel.protocol.identifiers import RunId
from caravel.protocol.plan import Plan
from caravel.protocol.plan_packing import measure_plan_size

RETRY_AFTER_S = 1.0
DISK_RETRY_AFTER_S = 10.0
LIGHT_USER_FRACTION = 0.01  # Of a capacity.
# Returned graphs may take the usage to this multiple of a capacity, and a light user's one further.
MAX_OVERCOMMIT_FACTOR = 2

DEFAULT_CAPACITY = {
    "run_count": limits.MAX_ACTIVE_RUN_COUNT,
    "task_count": limits.MAX_ACTIVE_TASK_COUNT,
    "large_run_task_count": limits.MAX_ACTIVE_LARGE_RUN_TASK_COUNT,
    "plan_size": limits.MAX_ACTIVE_PLAN_SIZE,
}


def _measure_plan(plan: Plan) -> dict[str, int]:
    plan_size = measure_plan_size(plan)
    large_count = plan.task_count if plan.task_count > limits.MAX_ORDINARY_RUN_TASK_COUNT else 0
    return {
        "run_count": 1,
        "task_count": plan.task_count - large_count,
        "large_run_task_count": large_count,
        "plan_size": plan_size,
    }


def get_min_free_size(total_size: int) -> int:
    return min(limits.MIN_FREE_DISK_SIZE, total_size // 10)


def describe_full_disk(directory: Path, unwritten_size: int = 0) -> str | None:
    """Return None if the disk of `directory` has room for `unwritten_size` and for new runs."""
    disk = shutil.disk_usage(directory)
    min_free_size = get_min_free_size(disk.total)
    if (free_size := max(disk.free - unwritten_size, 0)) >= min_free_size:
        return None
    return (
        f"the store's disk has {free_size=}, below {min_free_size=}; "
        "free space with `caravel delete`"
    )


class AdmissionControl:
    """A user may hold no more of a resource than is still free.

    One heavy user stops at half of the capacity and two at a third each, so there is always room
    for a user who holds little.
    """

    def __init__(
        self,
        directory: Path,
        get_unwritten_size: Callable[[], int],
        capacity: dict[str, int] = DEFAULT_CAPACITY,
    ) -> None:
        self.refusal_count = 0
        self.on_disk_full: Callable[[], None] = lambda: None
        self.describe_omission: Callable[[], str | None] = lambda: None
        self.is_majority_full: Callable[[int], bool] = lambda pending_size: False
        self._directory = directory
        self._get_unwritten_size = get_unwritten_size
        self._capacity = capacity
        self._total_usage: Counter[str] = Counter()
        self._usage_by_user: dict[str, Counter[str]] = {}
        self._reservations: dict[RunId, tuple[str, dict[str, int]]] = {}

    def admit_run(self, run_id: RunId, user: str, plan: Plan) -> None:
        """Reserve capacity for a new run, or raise ClusterOverloadedError."""
        if reason := self.describe_omission():
            raise self._record_refusal(reason, RETRY_AFTER_S)
        self._check_disk()
        usage = _measure_plan(plan)
        # The followers' disks may be smaller than the leader's, and the plan enters their logs.
        if self.is_majority_full(self._get_unwritten_size() + (plan_size := usage["plan_size"])):
            raise self._record_refusal(
                f"a majority of the store's disks is too full for {plan_size=}; free space with "
                "`caravel delete`",
                DISK_RETRY_AFTER_S,
            )
        user_usage = self._usage_by_user.get(user, Counter())
        for resource, limit in self._capacity.items():
            total = self._total_usage[resource]
            needed = user_usage[resource] + usage[resource]
            # The graphs that other users' tasks have returned do not count against a light user.
            is_light = needed <= limit * LIGHT_USER_FRACTION
            if (
                usage[resource]
                and needed > limit - total + is_light * self._total_usage[f"returned_{resource}"]
            ):
                raise self._record_refusal(
                    f"unfinished runs have {resource}={total} of max_active_{resource}={limit}, "
                    f"{user_usage[resource]} of it from user={user!r}; wait for runs to finish",
                    RETRY_AFTER_S,
                )
        self._reserve(run_id, user, usage)

    def add_saved_run(self, run_id: RunId, user: str, plan: Plan) -> None:
        self._reserve(run_id, user, _measure_plan(plan))

    def extend_run(self, run_id: RunId, added_usage: dict[str, int]) -> None:
        """Count a graph that a task returned."""
        if run_id in self._reservations:
            user, usage = self._reservations[run_id]
            returned_usage = {f"returned_{key}": value for key, value in added_usage.items()}
            self._reserve(run_id, user, Counter(usage) + Counter(added_usage | returned_usage))

    def describe_excess(self, run_id: RunId, plan: Plan) -> str | None:
        """Return why the shard has no memory for a graph that a task of `run_id` returned.

        Delaying it could leave all of a user's runs waiting for each other, so the run fails.
        """
        if run_id not in self._reservations:
            return None
        user, _ = self._reservations[run_id]
        usage = {"task_count": plan.task_count, "plan_size": len(plan.arguments)}
        for resource in usage.keys() & self._capacity.keys():
            limit, total = self._capacity[resource], self._total_usage[resource] + usage[resource]
            user_usage = self._usage_by_user[user][resource] + usage[resource]
            is_light = user_usage <= limit * LIGHT_USER_FRACTION
            if total > (max_total := limit * (MAX_OVERCOMMIT_FACTOR + is_light)):
                return (
                    f"the shard's unfinished runs would have {resource}={total}, over "
                    f"{max_total}, {user_usage} of it from {user=}; retry when fewer runs "
                    "are active"
                )
        return None

    def release_run(self, run_id: RunId) -> None:
        if run_id in self._reservations:
            user, usage = self._reservations.pop(run_id)
            self._total_usage.subtract(usage)
            self._usage_by_user[user].subtract(usage)
            if not self._usage_by_user[user]["run_count"]:
                del self._usage_by_user[user]

    def _reserve(self, run_id: RunId, user: str, usage: dict[str, int]) -> None:
        self.release_run(run_id)
        self._reservations[run_id] = (user, usage)
        self._total_usage.update(usage)
        self._usage_by_user.setdefault(user, Counter()).update(usage)

    def _check_disk(self) -> None:
        if reason := describe_full_disk(self._directory, self._get_unwritten_size()):
            self.on_disk_full()
            raise self._record_refusal(reason, DISK_RETRY_AFTER_S)
        if (unwritten_size := self._get_unwritten_size()) > limits.MAX_UNWRITTEN_HISTORY_SIZE:
            self.on_disk_full()  # This replica's disk may hang, while the others' work.
            raise self._record_refusal(
                f"the store's disk is behind by {unwritten_size=}, over "
                f"max_unwritten_history_size={limits.MAX_UNWRITTEN_HISTORY_SIZE}",
                RETRY_AFTER_S,
            )

    def _record_refusal(self, reason: str, mean_delay_s: float) -> ClusterOverloadedError:
        self.refusal_count += 1
        retry_after_s = round(mean_delay_s * random.uniform(0.5, 1.5), 2)
        message = f"the run was not saved ({retry_after_s=}): {reason}"
        return ClusterOverloadedError(message, retry_after_s)
