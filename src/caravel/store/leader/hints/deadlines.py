"""The order of runs: least remaining work first, with each user's runs counted together."""

from dataclasses import dataclass

# A run's deadline falls with its expected slowdown, so that no run starves: steeply at first, and
# from `MAX_AGING_FACTOR` on in proportion.
AGING_EXPONENT = 2.0
MAX_AGING_FACTOR = 4.0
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


def compute_deadline_s(cluster_time_s: float, expected_slowdown: float) -> float:
    """`cluster_time_s` is the run's fair work divided by the slots of its pool."""
    slowdown = max(expected_slowdown, 1.0)
    aging_factor = min(slowdown**AGING_EXPONENT, MAX_AGING_FACTOR * slowdown)
    return float(max(cluster_time_s, MIN_DEADLINE_S) / aging_factor)
