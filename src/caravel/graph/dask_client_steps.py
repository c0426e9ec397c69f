"""Runs the Dask tasks that append to a file or a table in the client, exactly once.

A worker may execute a task again after a fault, which would append its rows twice.
"""

import functools
from collections.abc import Callable, Hashable, Iterator
from typing import Any

from dask._task_spec import DataNode, GraphNode, Task
from dask.local import get_sync

_APPENDING_FUNCTIONS = frozenset(
    {"dask.dataframe.io.hdf._pd_to_hdf", "dask.dataframe.io.sql._to_sql_chunk"}
)


def get_qualified_name(function: Any) -> str:
    if type(function) is functools.partial:
        function = function.func
    return f"{getattr(function, '__module__', '')}.{getattr(function, '__name__', '')}"


def is_unrepeatable(operand: Any) -> bool:
    """Return whether a task with this function or argument must not execute twice."""
    if _is_fsspec_file(operand):
        return "a" in operand.mode or "x" in operand.mode
    return callable(operand) and get_qualified_name(operand) in _APPENDING_FUNCTIONS


class ClientSteps:
    """A graph's unrepeatable tasks and their descendants. The cluster computes `input_keys`."""

    def __init__(self, graph: dict[Hashable, GraphNode], output_keys: list[Hashable]) -> None:
        """`graph` is in topological order."""
        operands = {key: list(_iterate_operands(entry)) for key, entry in graph.items()}
        # A repeat of the task that creates the file would truncate the appended rows.
        appended_paths = {
            item.path
            for items in operands.values()
            for item in filter(_is_fsspec_file, items)
            if is_unrepeatable(item)
        }
        self._graph: dict[Any, GraphNode] = {}
        for key, entry in graph.items():
            if not self._graph.keys().isdisjoint(entry.dependencies) or any(
                item.path in appended_paths if _is_fsspec_file(item) else is_unrepeatable(item)
                for item in operands[key]
            ):
                self._graph[key] = entry
        read_keys = set(output_keys).union(*(entry.dependencies for entry in self._graph.values()))
        self.input_keys = sorted(read_keys - self._graph.keys(), key=str)

    def compute_outputs(self, keys: Any, read_input: Callable[[int], Any]) -> Any:
        """`read_input(i)` downloads the value of `input_keys[i]` just before its use."""
        reads = {key: Task(key, read_input, index) for index, key in enumerate(self.input_keys)}
        return get_sync(self._graph | reads, keys)


def _is_fsspec_file(value: object) -> bool:
    return type(value).__name__ == "OpenFile" and type(value).__module__.startswith("fsspec.")


def _iterate_operands(expression: Any) -> Iterator[Any]:
    if isinstance(expression, Task):
        yield expression.func
        inner_nodes = expression.args[0].values() if expression.has_subgraph() else ()
        for item in (*inner_nodes, *expression.args, *expression.kwargs.values()):
            yield from _iterate_operands(item)
    else:
        yield expression.value if isinstance(expression, DataNode) else expression
