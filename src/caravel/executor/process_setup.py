"""Configures the standard streams and the libraries that tasks use."""

import io
import sys
from typing import cast

from caravel.protocol.limits import MIB

_GDAL_CACHE_FRACTION = 0.25
# GDAL reads a larger number as bytes instead of megabytes.
_MAX_GDAL_CACHE_MEGABYTES = 99_999


def configure_standard_streams() -> None:
    """Flush each line, so that a crash or a kill loses no complete line of a task's log."""
    for stream in (sys.stdout, sys.stderr):
        cast(io.TextIOWrapper, stream).reconfigure(
            line_buffering=True, encoding="utf-8", errors="backslashreplace"
        )


def compute_gdal_cache_megabytes(memory_share: int) -> int:
    return min(max(1, int(memory_share * _GDAL_CACHE_FRACTION) // MIB), _MAX_GDAL_CACHE_MEGABYTES)
