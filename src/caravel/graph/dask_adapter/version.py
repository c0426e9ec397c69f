"""Refuses a Dask that is too old, or that lacks the private names which this package imports."""

import importlib
import sys

from caravel.protocol.errors import IncompatibleVersionError

_MIN_DASK_VERSION = (2025, 4)
_MAX_TESTED_VERSION = "2027.1.0"
PRIVATE_NAMES = {
    "dask._expr": "HLGExpr ProhibitReuse _HLGExprSequence",
    "dask._task_spec": "Alias DataNode GraphNode List Task TaskRef _execute_subgraph "
    "convert_legacy_graph",
    "dask.dataframe.dask_expr._shuffle": "SimpleShuffle",
}


def require_supported_dask() -> None:
    """Call this before importing `compiler`. Users may have installed Dask without the extra."""
    dask_version = importlib.import_module("dask").__version__
    if tuple(map(int, dask_version.split(".")[:2])) < _MIN_DASK_VERSION:
        min_version = ".".join(map(str, _MIN_DASK_VERSION))
        raise IncompatibleVersionError(
            f"{dask_version=} is older than {min_version=}; run `pip install --upgrade dask`"
        )
    if names := list_missing_names():
        raise IncompatibleVersionError(
            f"{dask_version=} lacks {', '.join(names)}; run "
            f"`pip install 'dask<={_MAX_TESTED_VERSION}'`, or upgrade Caravel"
        )


def list_missing_names() -> list[str]:
    missing_names = []
    for module_name, names in PRIVATE_NAMES.items():
        if module_name.partition("._")[0] not in sys.modules:  # Dataframes need pandas.
            continue
        try:
            module = importlib.import_module(module_name)
        except ImportError:
            missing_names.append(module_name)
        else:
            missing_names += (f"{module_name}.{x}" for x in names.split() if not hasattr(module, x))
    return missing_names
