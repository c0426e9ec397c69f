"""Cron expressions, evaluated by `cronsim`, which follows Debian's cron."""

import datetime
import functools
import zoneinfo

import cronsim

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.limits import MAX_NAME_LENGTH

_CACHED_TIME_COUNT = 16_384
_ALIASES = {
    "@hourly": "0 * * * *",
    "@daily": "0 0 * * *",
    "@midnight": "0 0 * * *",
    "@weekly": "0 0 * * 0",
    "@monthly": "0 0 1 * *",
    "@yearly": "0 0 1 1 *",
    "@annually": "0 0 1 1 *",
}
_MACHINE_ZONE_NAMES = "localtime", "posixrules"  # They can differ between the replicas.


def parse_time_zone(time_zone: str) -> datetime.tzinfo:
    if time_zone == "UTC":
        return datetime.UTC
    try:
        if time_zone in _MACHINE_ZONE_NAMES:
            raise KeyError(time_zone)
        return zoneinfo.ZoneInfo(time_zone)
    except (KeyError, ValueError, OSError, TypeError, ImportError):
        raise InvalidArgumentError(
            f"{time_zone=!r:.80} must be a name of the IANA database, such as 'Europe/Berlin'"
        ) from None


def compute_first_time(schedule: str, time_zone: str, after: int) -> int:
    """Like `compute_next_time`, but raise for an expression that is invalid or never matches."""
    parse_time_zone(time_zone)
    try:
        if len(schedule) > MAX_NAME_LENGTH:
            raise ValueError(f"over {MAX_NAME_LENGTH} characters")
        first_time = compute_next_time(schedule, time_zone, after)
    except Exception as error:  # Some invalid steps raise other classes than `CronSimError`.
        raise InvalidArgumentError(
            f"{schedule=!r:.80} is not a cron expression ({error}); give the minute, hour, day of "
            "the month, month and day of the week, such as '30 6 * * MON-FRI'"
        ) from None
    if first_time is None:
        raise InvalidArgumentError(f"{schedule=!r:.80} matches no time in the next 50 years")
    return first_time


# Many pipelines have equal schedules, and so equal times.
@functools.lru_cache(_CACHED_TIME_COUNT)
def compute_next_time(schedule: str, time_zone: str, after: int) -> int | None:
    """Return the first scheduled Unix time above `after`, or None if 50 years have none."""
    start = datetime.datetime.fromtimestamp(after, parse_time_zone(time_zone))
    times = cronsim.CronSim(_ALIASES.get(schedule.strip().lower(), schedule), start)
    # From the second pass of a repeated hour, `CronSim` can return a time of the first pass.
    return next((value for time in times if (value := int(time.timestamp())) > after), None)
