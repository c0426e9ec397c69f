"""Refuses an old Dask, which users may have installed without the `dask` extra."""

import importlib

from caravel.protocol.errors import IncompatibleVersionError

_MIN_DASK_VERSION = (2025, 4)


def require_supported_dask() -> None:
    """Call this before importing `compiler`."""
    dask_version = importlib.import_module("dask").__version__
    if tuple(map(int, dask_version.split(".")[:2])) < _MIN_DASK_VERSION:
        min_version = ".".join(map(str, _MIN_DASK_VERSION))
        raise IncompatibleVersionError(
            f"{dask_version=} is older than {min_version=}; run `pip install --upgrade dask`"
        )
