"""Conversion of records and users' text for terminals and JSON."""

import dataclasses
import math
import re
from datetime import datetime
from pathlib import PurePath
from typing import Any

import msgspec

_CONTROL_CHARACTERS = re.compile(r"[\x00-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")


def escape_control_characters(text: str, *, is_single_line: bool = False) -> str:
    """Replace the characters that a terminal would interpret by their Python escapes."""
    preserved_characters = "" if is_single_line else "\n\t"
    return _CONTROL_CHARACTERS.sub(
        lambda match: match[0] if match[0] in preserved_characters else ascii(match[0])[1:-1], text
    )


def convert_to_builtins(value: Any) -> Any:
    """Return `value` as JSON-compatible types, with named fields for positional structs."""
    if value is None or type(value) in (str, int, bool):
        return value
    if hasattr(value, "tolist"):  # NumPy arrays and scalars.
        value = value.tolist()
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    if dataclasses.is_dataclass(type(value)):
        value = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, dict):
        return {str(key): convert_to_builtins(item) for key, item in value.items()}
    if isinstance(value, list | tuple | set | frozenset):
        return [convert_to_builtins(item) for item in value]
    return str(value) if isinstance(value, PurePath) else msgspec.to_builtins(value)


def format_duration(duration_s: float) -> str:
    if duration_s < 1:
        return f"{duration_s * 1000:.1f} ms"
    if duration_s < 120:
        return f"{duration_s:.2f} s"
    return f"{duration_s / 60:.1f} min"


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time).isoformat(sep=" ", timespec="seconds")
