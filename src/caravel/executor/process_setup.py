"""Configures the standard streams and the libraries that tasks use."""

import io
import os
import sys
from typing import cast

from caravel.protocol.limits import MIB
from caravel.protocol.template_messages import ExecutorSettings, Variables

_THREAD_COUNT_VARIABLES = (
    b"BLIS_NUM_THREADS",
    b"MKL_NUM_THREADS",
    b"NUMBA_NUM_THREADS",
    b"NUMEXPR_NUM_THREADS",
    b"OMP_NUM_THREADS",
    b"OPENBLAS_NUM_THREADS",
    b"OPENCV_FOR_THREADS_NUM",
    b"POLARS_MAX_THREADS",
)
_GDAL_CACHE_FRACTION = 0.25
# GDAL reads a larger number as bytes instead of megabytes.
_MAX_GDAL_CACHE_MEGABYTES = 99_999


def configure_standard_streams() -> None:
    """Flush each line, so that a crash or a kill loses no complete line of a task's log."""
    for stream in (sys.stdout, sys.stderr):
        cast(io.TextIOWrapper, stream).reconfigure(
            line_buffering=True, encoding="utf-8", errors="backslashreplace"
        )


def build_library_variables(settings: ExecutorSettings) -> Variables:
    """Return the variables that limit libraries to a task's share of the machine."""
    cache_size = int(settings.memory_share * settings.cpu_count * _GDAL_CACHE_FRACTION)
    megabytes = min(max(1, cache_size // MIB), _MAX_GDAL_CACHE_MEGABYTES)
    variables = {b"GDAL_CACHEMAX": os.environb.get(b"GDAL_CACHEMAX", b"%d" % megabytes)}
    default_count = os.environb.get(b"OMP_NUM_THREADS", b"1").partition(b",")[0]
    for name in _THREAD_COUNT_VARIABLES:
        operator_count = os.environb.get(name, default_count)
        variables[name] = operator_count if settings.cpu_count == 1 else b"%d" % settings.cpu_count
    if (devices := settings.gpu_devices) is not None:
        variables[b"CUDA_VISIBLE_DEVICES"] = os.fsencode(",".join(devices))
        variables[b"CARAVEL_GPU_COUNT"] = b"%d" % len(devices)
    return tuple(variables.items())
