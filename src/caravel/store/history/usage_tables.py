"""The usage of finished runs, which outlives their deletion. Every function blocks.

`usage` has each user's totals per time bucket, at several bucket widths, so any period is a few
ranges of buckets. See journal/usage-and-time-reports.md.
"""

import json
import math
import sqlite3
from collections.abc import Iterable, Iterator, Sequence

from caravel.protocol.client_messages import RunInfo
from caravel.protocol.identifiers import RunId
from caravel.protocol.usage_messages import CountHeldSlots, RunUsage, UserUsage
from caravel.store.sqlite_checks import execute_with_rows

# A bucket spans 2**level microseconds: 1 us, 4.5 min, 36 min, 4.8 h, 38 h, 13 d and 102 d.
# These values are part of the stored format.
_LEVELS = (0, 28, 31, 34, 37, 40, 43)
_MAX_TIME_US = 1 << 62

# Earlier releases could store NaN, which SQLite turns into NULL.
# `sqlite3` begins a transaction only for a statement that starts with INSERT, not with WITH.
_ADD_USAGE = f"""
    INSERT INTO usage
    WITH changes (time_us, user, run_count, task_count, slot_s, wait_s, stored_size) AS (%s)
    SELECT level, time_us >> level, user, run_count, task_count, slot_s, wait_s, stored_size
    FROM changes, (SELECT value AS level FROM json_each('{list(_LEVELS)}')) WHERE true
    ON CONFLICT (level, bucket, user) DO UPDATE SET
        run_count = run_count + excluded.run_count, task_count = task_count + excluded.task_count,
        slot_s = ifnull(slot_s, 0) + excluded.slot_s, wait_s = ifnull(wait_s, 0) + excluded.wait_s,
        stored_size = stored_size + excluded.stored_size"""


def convert_to_microseconds(unix_time: float) -> int:
    return int(max(0, min(unix_time * 1e6, _MAX_TIME_US)))


def add_runs(connection: sqlite3.Connection, runs: Iterable[tuple[RunInfo, RunUsage]]) -> None:
    usage_rows, load_rows, unit_rows = [], [], []
    for info, usage in runs:
        finished_at = info.finished_at or 0.0
        totals = usage.task_count, usage.slot_s, usage.wait_s, usage.stored_size
        usage_rows.append((convert_to_microseconds(finished_at), info.user, 1, *totals))
        if usage.slot_s and (span_s := finished_at - usage.started_at) > 0:
            row = max(math.frexp(span_s)[1], 0), finished_at, info.id, usage.started_at, info.user
            for pool, resource_name, time_s in usage.unit_times_s:
                unit_rows.append((*row, pool, time_s / span_s, resource_name))
            if not usage.unit_times_s:
                load_rows.append((*row, info.pool, usage.slot_s / span_s))
    execute_with_rows(connection, _ADD_USAGE % "VALUES %s", usage_rows)
    execute_with_rows(connection, "INSERT INTO slot_loads VALUES %s", load_rows)
    execute_with_rows(connection, "INSERT INTO unit_loads VALUES %s", unit_rows)


def add_stored_sizes(connection: sqlite3.Connection, run_ids: Iterable[RunId], sign: int) -> None:
    """Add or subtract the sizes of `run_ids`, which must have their rows in `runs`."""
    statement = _ADD_USAGE % (
        f"SELECT finished_us, user, 0, 0, 0, 0, {sign} * stored_size FROM runs "
        "WHERE run_id IN (VALUES %s) AND stored_size"
    )
    execute_with_rows(connection, statement, [(run_id,) for run_id in run_ids])


def read_usage(
    connection: sqlite3.Connection, since: float, until: float, user: str | None
) -> list[UserUsage]:
    ranges = _split_period(convert_to_microseconds(since), convert_to_microseconds(until), _LEVELS)
    # Unlike `sum`, `total` cannot overflow. It is exact up to 8 PiB.
    statement = f"""
        SELECT user, sum(run_count), sum(task_count), total(slot_s), total(wait_s),
            CAST(total(stored_size) AS INTEGER)
        FROM (VALUES {", ".join(map(str, ranges))}) CROSS JOIN usage
        WHERE level = column1 AND bucket >= column2 AND bucket < column3 AND user = ifnull(?, user)
        GROUP BY user"""
    return [UserUsage(*row) for row in connection.execute(statement, (user,))]


def list_held_slots(
    connection: sqlite3.Connection, query: CountHeldSlots, excluded_ids: Sequence[RunId]
) -> list[tuple[RunId, str, float]]:
    """Return each run's ID, user and mean slot count added over `query.times`, highest first."""
    # A run that was active at a time finished within its span, which bounds each range scan.
    selection = """
        SELECT run_id, user, slot_count
        FROM json_each(?1) AS time CROSS JOIN json_each(?2) AS exponent CROSS JOIN %s
        WHERE span_exponent = exponent.value AND finished_at > time.value
        AND finished_at < time.value + (1 << exponent.value) AND started_at <= time.value
        AND pool = ?3 AND run_id NOT IN (SELECT value FROM json_each(?4)) AND %s = ?5"""
    statement = f"""
        SELECT run_id, user, total(slot_count) FROM (
            {selection % ("slot_loads", "''")} UNION ALL {selection % ("unit_loads", "resource")}
        ) GROUP BY run_id ORDER BY 3 DESC, run_id"""
    times = json.dumps(list(filter(math.isfinite, query.times)))
    parameters = times, str(list(range(32))), query.pool, json.dumps(excluded_ids)
    return connection.execute(statement, (*parameters, query.resource_name)).fetchall()


def _split_period(start: int, stop: int, levels: Sequence[int]) -> Iterator[tuple[int, int, int]]:
    """Cover the buckets from `start` to `stop` of `levels[0]` by (level, start, stop) ranges."""
    level, *wider_levels = levels
    if wider_levels:
        factor = 1 << wider_levels[0] - level
        wide_start, wide_stop = -(-start // factor), stop // factor
        if wide_start < wide_stop:
            yield level, start, wide_start * factor
            yield from _split_period(wide_start, wide_stop, wider_levels)
            start = wide_stop * factor
    yield level, start, stop
