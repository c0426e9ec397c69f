"""Conversion of records and users' text for terminals and JSON."""

import dataclasses
import enum
import math
import re
import sys
from datetime import datetime, timedelta
from pathlib import PurePath
from typing import Any

import msgspec

_NUMPY_TIME_NAMES = ("datetime64", "timedelta64")
_CONTROL_SEQUENCES = re.compile(r"\r\n|[\x00-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")


def escape_control_characters(text: str, *, is_single_line: bool = False) -> str:
    """Replace the characters that a terminal would interpret by their Python escapes."""
    preserved_sequences = () if is_single_line else ("\n", "\r\n", "\t")
    return _CONTROL_SEQUENCES.sub(
        lambda match: match[0] if match[0] in preserved_sequences else ascii(match[0])[1:-1], text
    )


def convert_to_builtins(value: Any) -> Any:
    """Return `value` as JSON-compatible types, with named fields for positional structs."""
    if value is None or type(value) in (str, int, bool):
        return value
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if hasattr(type(value), "tolist"):
        if _is_real_array(value):  # Six times faster than a conversion of each element.
            return sys.modules["numpy"].ma.masked_invalid(value).tolist()
        value = _convert_array(value)
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    if dataclasses.is_dataclass(type(value)):
        value = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if attributes := getattr(type(value), "__attrs_attrs__", None):
        value = {item.name: getattr(value, item.name) for item in attributes}
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, dict):
        return {key: convert_to_builtins(item) for key, item in _convert_keys(value).items()}
    if isinstance(value, list | tuple | set | frozenset):
        return [convert_to_builtins(item) for item in value]
    if isinstance(value, enum.Enum):
        return convert_to_builtins(value.value)
    if type(value).__name__ == "Decimal" and not value.is_finite():
        return None
    return msgspec.to_builtins(value, enc_hook=_convert_unsupported_type)


def _is_real_array(value: Any) -> bool:
    """Return whether `value` is a NumPy array whose elements become `bool`, `int` or `float`."""
    is_array = type(value).__module__.startswith("numpy") and getattr(value, "ndim", 0) > 0
    return is_array and value.dtype.kind in "biuf" and value.dtype.itemsize <= 8


def _convert_array(array: Any) -> Any:
    """Convert a NumPy array or scalar, or a pandas Series."""
    if hasattr(array, "items"):
        return _convert_keys(array)
    # `tolist` turns a time into a bare integer if `datetime` cannot hold it, as for nanoseconds.
    dtype = getattr(array, "dtype", None)
    if (names := getattr(dtype, "names", None)) and re.search("[Mm]8", str(dtype)):
        return list(array) if array.ndim else [array[name] for name in names]
    if match := re.fullmatch(r"(datetime64|timedelta64|[<>][Mm]8)\[\d*(\w+)\]", str(dtype)):
        if match[2] in ("ns", "ps", "fs", "as"):
            array = array.astype(f"{match[1]}[us]")
        if any(type(item) is int for item in array.ravel().tolist()):
            raise ValueError(f"a value of dtype={dtype} is outside the range of Python's times")
    return array.tolist()


def _convert_keys(mapping: Any) -> dict[str, Any]:
    converted = {str(_convert_times(key)): item for key, item in mapping.items()}
    if len(converted) < len(mapping):
        raise ValueError(f"some keys of a {type(mapping).__name__} are equal as strings")
    return converted


def _convert_times(key: object) -> object:
    if type(key) is tuple:
        return tuple(map(_convert_times, key))
    is_time = isinstance(key, datetime | timedelta) or type(key).__name__ in _NUMPY_TIME_NAMES
    return (convert_to_builtins(key) or key) if is_time else key


def _convert_unsupported_type(value: object) -> object:
    if isinstance(value, PurePath):
        return str(value)
    if isinstance(value, datetime):  # A subclass, such as `pandas.Timestamp`.
        return value.isoformat()
    if isinstance(value, timedelta):
        return timedelta(value.days, value.seconds, value.microseconds)
    raise TypeError(f"JSON has no type for a {type(value).__name__}")


def format_duration(duration_s: float) -> str:
    duration_s = max(0.0, duration_s)  # Its two times may come from different clocks.
    if duration_s < 1:
        return f"{duration_s * 1000:.1f} ms"
    if duration_s < 120:
        return f"{duration_s:.2f} s"
    if duration_s < 7200:
        return f"{duration_s / 60:.1f} min"
    return f"{duration_s / 3600:.1f} h"


def format_size(size: int) -> str:
    exponent = min(max(size.bit_length() - 1, 0) // 10, 4)
    return f"{size / 1024**exponent:.1f} {'KMGT'[exponent - 1]}iB" if exponent else f"{size} B"


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time).isoformat(sep=" ", timespec="seconds")
