"""Flattens Dask's nested task objects to steps, which are far cheaper to pickle and to run."""

import dataclasses
import functools
import graphlib
from collections.abc import Hashable, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from caravel.graph.dask_runtime import Step, check_store_arguments, store_chunk
from caravel.graph.keyed import return_value
from caravel.protocol.errors import GraphError
from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.canonical import NUMBER_TYPES

# Values of other types are usually the same objects in all tasks of a layer.
_UNSHARED_TYPES = NUMBER_TYPES | {str, bytes, tuple, list, dict, slice}
_DISK_SHUFFLE_FUNCTIONS = frozenset({"dask.bag.core.collect", "dask.dataframe.shuffle.collect"})
_STORE_FUNCTION = "dask.array.core.load_store_chunk"


@dataclasses.dataclass(slots=True)
class Register:
    """A value that is known only when the steps run. See `Step`."""

    index: int


class StepBuilder:
    """Builds the steps of one Caravel task."""

    def __init__(self) -> None:
        self._steps: list[Step] = []

    def add_expression(self, expression: Any, scope: Mapping[Hashable, Any]) -> Any:
        """Return a literal or a `Register`. `scope` maps each dependency's key to one of those."""
        if not isinstance(expression, GraphNode):
            return scope[expression.key] if isinstance(expression, TaskRef) else expression
        if isinstance(expression, Alias):
            return scope[expression.target]
        if isinstance(expression, DataNode):
            return expression.value
        if not isinstance(expression, Task) or type(expression).__call__ is not Task.__call__:
            raise GraphError(f"the Dask graph has a node of unsupported type {type(expression)}")
        if expression.has_subgraph():
            return self._add_subgraph(scope, *expression.args)
        arguments = [*expression.args, *expression.kwargs.values()]
        values = [self.add_expression(argument, scope) for argument in arguments]
        return self._add_call(expression.func, values, tuple(expression.kwargs))

    def finish_steps(self, result: Any) -> list[Step]:
        if type(result) is not Register or not 0 <= result.index == len(self._steps) - 1:
            self._add_call(return_value, [result], ())
        return self._steps

    def _add_subgraph(
        self,
        scope: Mapping[Hashable, Any],
        graph: Mapping[Hashable, GraphNode],
        output_key: Hashable,
        input_keys: tuple[Hashable, ...],
        *inputs: Any,
    ) -> Any:
        values = [self.add_expression(item, scope) for item in inputs]
        inner_scope = dict(zip(input_keys, values, strict=True))
        dependencies = {key: node.dependencies for key, node in graph.items()}
        dependencies.update(dict.fromkeys(input_keys, frozenset()))
        for key in graphlib.TopologicalSorter(dependencies).static_order():
            if key not in inner_scope:
                inner_scope[key] = self.add_expression(graph[key], inner_scope)
        return inner_scope[output_key]

    def _add_call(
        self, function: Any, values: list[Any], keyword_names: tuple[str, ...]
    ) -> Register:
        name = _get_qualified_name(function)
        if name in _DISK_SHUFFLE_FUNCTIONS:
            raise GraphError(
                "the Dask graph shuffles through a local disk, which workers do not share; call "
                "dask.config.set({'dataframe.shuffle.method': 'tasks'}) before building it"
            )
        if name == _STORE_FUNCTION:
            keywords = dict(zip(reversed(keyword_names), reversed(values), strict=False))
            check_store_arguments(values[1], values[2], keywords)
            function, values = store_chunk, [function, *values]
        argument_registers = {}
        for index, value in enumerate(values):
            if type(value) is Register:
                argument_registers[index] = value.index
                values[index] = None
            elif type(value) not in _UNSHARED_TYPES:
                values[index] = SharedValue(value)
        self._steps.append((SharedValue(function), values, keyword_names, argument_registers))
        return Register(len(self._steps) - 1)


def _get_qualified_name(function: Any) -> str:
    if type(function) is functools.partial:
        function = function.func
    return f"{getattr(function, '__module__', '')}.{getattr(function, '__name__', '')}"
