"""The partitions of a persisted Dask collection, which are outputs of a completed run."""

import functools
import importlib
import types
from typing import Any, Protocol, Self

from dask._task_spec import Task

from caravel.graph.nodes import Node
from caravel.protocol.identifiers import RunId
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.values import deserialize_value

_XARRAY_FINALIZER_NAMES = frozenset({"Dataset._dask_postcompute", "Variable._dask_finalize"})


class PartitionOwner(Protocol):
    """Keeps a run's outputs for as long as it is referenced."""

    run_id: RunId

    def get_node(self, index: int) -> Node[Any]: ...


class PersistedPartition:
    """The function of a Dask task. Caravel replaces it with a node; other schedulers call it."""

    def __init__(self, owner: PartitionOwner, index: int) -> None:
        self._owner = owner
        self._index = index

    def get_node(self) -> Node[Any]:
        return self._owner.get_node(self._index)

    def __call__(self) -> Any:
        return deserialize_value(self.get_node().source.download_data())

    def __dask_tokenize__(self) -> object:
        return type(self).__name__, self._owner.run_id, self._index

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle contains the data, because it cannot keep the run from being deleted."""
        return functools.partial, (deserialize_value, self.get_node().source.download_data())


class PartitionTask(Task):
    def result(self) -> Any:
        """Dask's `assert_eq` reads a persisted partition through this method of a future."""
        return self.func()


def remove_xarray_graphs(operand: Any) -> Any:
    """xarray assembles a result in a method of the lazy object, whose pickle has the whole graph.

    Return that method of a copy without graphs or files, and any other `operand` unchanged.
    """
    is_method = type(operand) is types.MethodType
    if not is_method or getattr(operand, "__qualname__", "") not in _XARRAY_FINALIZER_NAMES:
        return operand
    array_class = importlib.import_module("dask.array").Array
    template = operand.__self__.copy(deep=False)
    for variable in getattr(template, "variables", {None: template}).values():
        if variable.chunks is None:
            variable.load()
        elif isinstance(variable.data, array_class):
            # Dask's own `meta` of a scalar has an uninitialized element, which a key would hash.
            meta = importlib.import_module("numpy").zeros((0,) * variable.ndim, variable.dtype)
            variable.data = array_class({}, "placeholder", variable.chunks, meta=meta)
    return getattr(template, operand.__name__)


keep_stored_names(__name__)
