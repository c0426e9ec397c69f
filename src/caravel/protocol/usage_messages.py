"""Who has used the cluster's slots and storage."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import Message, Record

MAX_SAMPLE_TIME_COUNT = 16


class Attempt(Record):
    """An attempt that held slots, and committed nothing."""

    task_index: int
    started_at: float
    duration_s: float


class RunUsage(Record):
    task_count: int = 0
    slot_s: float = 0.0
    wait_s: float = 0.0
    stored_size: int = 0
    started_at: float = 0.0  # Of its first execution.
    ended_at: float = 0.0  # Of its last one.
    # If a task has `pool` or `resources`: (pool, resource name or "" for slots, time held).
    unit_times_s: list[tuple[str, str, float]] = []


class UserUsage(Record):
    """The totals of one user's runs. See `Client.list_usage`."""

    user: str
    run_count: int = 0
    task_count: int = 0  # Executed, and not reused.
    slot_s: float = 0.0
    wait_s: float = 0.0
    stored_size: int = 0
    team: str | None = None  # The user's current one.


class ListUsage(Message):
    """Returns `list[UserUsage]` for the runs that finished from `since` to `until`, exclusive.

    An unfinished run counts as if it finished now. An ordinary user gets only their own row.
    """

    since: float = -math.inf
    until: float = math.inf


class CountHeldSlots(Message):
    """Returns by user the mean number of the pool's slots that their runs held at `times`.

    The slot time of a deleted run is spread evenly over its run.
    """

    pool: str
    times: list[float]
    excluded_run_id: RunId
    resource_name: str = ""  # If set, the units of this resource count instead of the slots.


def merge_usage(rows: Iterable[UserUsage]) -> list[UserUsage]:
    """Return one row per user, with the most slot time first."""
    totals: dict[str, UserUsage] = {}
    for row in rows:
        total = totals.setdefault(row.user, UserUsage(row.user))
        total.team = total.team or row.team
        total.run_count += row.run_count
        total.task_count += row.task_count
        total.slot_s += row.slot_s
        total.wait_s += row.wait_s
        total.stored_size += row.stored_size
    return sorted(totals.values(), key=lambda total: (-total.slot_s, total.user))


def sum_usage_by_team(rows: Iterable[UserUsage]) -> list[UserUsage]:
    """Return one row per team, whose `user` is empty. Users without a team have `team=None`."""
    totals = merge_usage(replace(row, user=row.team or "") for row in rows)
    return [replace(total, user="") for total in totals]
