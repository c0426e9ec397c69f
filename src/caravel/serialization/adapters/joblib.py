"""joblib: the configuration of parallel backends."""

import operator
import pkgutil
import sys
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.task_state.state_reducers import Call


def _reduce_joblib_default(sentinel: object) -> Any:
    defaults = sys.modules["joblib.parallel"].default_parallel_config
    name = next(name for name, item in defaults.items() if item is sentinel)
    reference = Call(pkgutil.resolve_name, "joblib.parallel:default_parallel_config")
    return operator.getitem, (reference, name)


ADAPTER = LibraryAdapter(
    state_reducers={"_Sentinel": _reduce_joblib_default},
    registries={
        name: ["joblib.parallel:_backend.config"]
        for name in ("parallel_backend", "parallel_config")
    },
    listed_calls=r"parallel_config",
)
