"""The order of runs: least remaining work first, with each user's runs counted together."""

import math
from dataclasses import dataclass

# A run's deadline falls with its expected slowdown, so that no run starves: steeply at first, and
# from `MAX_AGING_FACTOR` on in proportion.
AGING_EXPONENT = 2.0
MAX_AGING_FACTOR = 4.0
# Completed work counts in part, so that the end of a large run does not precede small runs.
TOTAL_WORK_SHARE = 0.4
# A run whose ready tasks need less than this share of the slots goes earlier in proportion: that
# costs others little, and has its next wide stage ready when slots become free.
NARROW_SLOT_SHARE = 1 / 16
MIN_DEADLINE_S = 1e-6


@dataclass(slots=True)
class UserBacklog:
    """The unfinished runs of one user in one pool."""

    run_count: int = 0
    work_s: float = 0.0  # Slot time.


def compute_fair_work_s(run_work_s: float, backlog: UserBacklog) -> float:
    """Return a bound on the slot time that the user consumes until the run ends.

    Splitting work into many small runs therefore gains a user nothing.
    """
    return min(run_work_s * backlog.run_count, backlog.work_s)


def compute_urgency_key(
    cluster_time_s: float, total_time_s: float, expected_slowdown: float, slot_share: float
) -> float:
    """`cluster_time_s` is the run's fair work over its pool's slots, and `total_time_s` its peak.

    `slot_share` is the share of those slots that the run's ready tasks need.
    """
    slowdown = max(expected_slowdown, 1.0)
    aging_factor = min(slowdown**AGING_EXPONENT, MAX_AGING_FACTOR * slowdown)
    cluster_time_s += TOTAL_WORK_SHARE * (total_time_s - cluster_time_s)
    cluster_time_s *= min(slot_share / NARROW_SLOT_SHARE, 1.0)
    return math.log(max(cluster_time_s, MIN_DEADLINE_S) / aging_factor)
