"""Reproduces the client's local time in an executor."""

import os
import time

from caravel.protocol.errors import SerializationError
from caravel.serialization.context.record import TimeZone
from caravel.serialization.context.task_variables import assign_variables

# January and July of 2025: old enough that every machine's time zone database agrees on them.
_SAMPLE_TIMES = (1_737_000_000, 1_752_600_000)
_SYSTEM_ZONE_PATH = "/etc/localtime"


def capture_time_zone() -> TimeZone:
    """`TZ` is only a candidate, because an assignment has no effect before `time.tzset`."""
    candidates = [os.environ["TZ"]] if "TZ" in os.environ else []
    if os.path.islink(_SYSTEM_ZONE_PATH):
        candidates.append(os.readlink(_SYSTEM_ZONE_PATH).rpartition("/zoneinfo/")[2])
    # A zone file ends with its current rule, which needs no database: see tzfile(5).
    paths = [os.path.join("/usr/share/zoneinfo", name.lstrip(":")) for name in candidates]
    for path in filter(os.path.isfile, (*paths, _SYSTEM_ZONE_PATH)):
        with open(path, "rb") as file:
            candidates.append(file.read()[:-1].rpartition(b"\n")[2].decode("ascii", "ignore"))
    return TimeZone(tuple(dict.fromkeys([*candidates, "UTC0"])), _compute_utc_offsets())


def apply_time_zone(time_zone: TimeZone) -> None:
    for candidate in time_zone.candidates:
        assign_variables({"TZ": candidate})
        if _compute_utc_offsets() == time_zone.utc_offsets_s:
            return
    raise SerializationError(
        f"this worker cannot reproduce the client's time_zone={time_zone.candidates[0]!r}; "
        "install the system package tzdata on every worker, or pass "
        "environment_variables={'TZ': 'UTC'} to submit"
    )


def _compute_utc_offsets() -> tuple[int, ...]:
    return tuple(time.localtime(sample_time).tm_gmtoff for sample_time in _SAMPLE_TIMES)
