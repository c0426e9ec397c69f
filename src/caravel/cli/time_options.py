"""Ages and times on the command line."""

import re
import time
from datetime import datetime

import click

_AGE_PATTERN = re.compile(r"(\d+(?:\.\d+)?)([smhd])")
_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def parse_age(text: str, option_name: str) -> float:
    if (match := _AGE_PATTERN.fullmatch(text)) is None:
        message = f"{text!r} must be a number and one of the units s, m, h, d"
        raise click.BadParameter(message, param_hint=option_name)
    return float(match[1]) * _SECONDS_BY_UNIT[match[2]]


def parse_time_option(text: str | None, option_name: str) -> float | None:
    """Return the Unix time of an age, or of an ISO 8601 time, which is local by default."""
    if text is None:
        return None
    if _AGE_PATTERN.fullmatch(text):
        return time.time() - parse_age(text, option_name)
    try:
        return datetime.fromisoformat(text).timestamp()
    except ValueError:
        message = f"{text!r} must be an age such as 30d, or a time such as 2027-01-08T06:00"
        raise click.BadParameter(message, param_hint=option_name) from None
