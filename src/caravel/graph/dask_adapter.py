"""Compiles the graph that Dask passes to a scheduler."""

import collections
import dataclasses
import graphlib
import itertools
import sys
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, convert_legacy_graph
from dask.utils import key_split

from caravel.graph.compiler import CompiledGraph, compile_outputs, pause_garbage_collection
from caravel.graph.dask_client_steps import ClientSteps
from caravel.graph.dask_runtime import run_steps
from caravel.graph.dask_steps import Register, SideEffects, StepBuilder
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, Task
from caravel.graph.options import DEFAULT_OPTIONS, OPTION_NAMES, TaskOptions
from caravel.protocol.errors import GraphError, UnknownKeyError
from caravel.protocol.limits import MAX_NAME_LENGTH


@dataclasses.dataclass(frozen=True, slots=True)
class CompiledDaskGraph(CompiledGraph):
    # If set, the outputs of the run are the inputs of these steps.
    client_steps: ClientSteps | None = None


@pause_garbage_collection()
def compile_dask_graph(
    dsk: Any, keys: Any, environment_variables: Mapping[str, str] | None = None, **options: Any
) -> CompiledDaskGraph:
    """Dask's contract requires that unknown `options` are ignored."""
    overrides = {name: options[name] for name in OPTION_NAMES if name in options}
    task_options = DEFAULT_OPTIONS.apply_overrides(overrides)
    graph = convert_legacy_graph(_materialize_graph(dsk))
    output_keys = _flatten_keys(keys)
    converter = _GraphConverter(graph, output_keys, task_options)
    client_steps = None
    if converter.side_effects.has_unrepeatable_step:
        sorted_graph = {key: graph[key] for key in _sort_ancestor_keys(graph, output_keys)}
        client_steps = ClientSteps(sorted_graph, output_keys)
        keys = client_steps.input_keys
        converter = _GraphConverter(graph, keys, task_options)
    compiled = compile_outputs(converter.build_outputs(keys), environment_variables)
    fields = {field.name: getattr(compiled, field.name) for field in dataclasses.fields(compiled)}
    return CompiledDaskGraph(**fields, client_steps=client_steps)


def convert_dask_graph(dsk: Any, keys: Any) -> Any:
    """Return the nodes of `keys`, including those that would run in the client."""
    graph = convert_legacy_graph(_materialize_graph(dsk))
    return _GraphConverter(graph, _flatten_keys(keys), DEFAULT_OPTIONS).build_outputs(keys)


class _Chain:
    """Dask tasks that become one Caravel task: each is the only reader of the one before it."""

    def __init__(self, input_nodes: list[Node[Any]], builder: StepBuilder) -> None:
        self.input_nodes = input_nodes
        self.builder = builder
        self.result: Any = None


class _GraphConverter:
    """Resolves aliases, turns data nodes into literals and fuses linear chains."""

    def __init__(
        self, graph: dict[Hashable, GraphNode], output_keys: list[Hashable], options: TaskOptions
    ) -> None:
        self.side_effects = SideEffects()
        self._graph = graph
        self._options = options
        self._tasks: dict[str, Task[..., Any]] = {}
        self._chains: dict[Hashable, _Chain] = {}
        self._nodes: dict[Hashable, Node[Any]] = {}
        self._source_keys: dict[Hashable, Hashable] = {}  # With aliases resolved.
        input_keys: dict[Hashable, list[Hashable]] = {}
        for key in _sort_ancestor_keys(graph, output_keys):
            entry = graph[key]
            if isinstance(entry, Alias):
                self._source_keys[key] = self._source_keys[entry.target]
                continue
            self._source_keys[key] = key
            if not isinstance(entry, DataNode):
                input_keys[key] = self._list_task_keys(entry.dependencies)
        self._reader_counts = collections.Counter(
            itertools.chain(self._list_task_keys(output_keys), *input_keys.values())
        )
        for key, task_input_keys in input_keys.items():
            self._add_task(key, task_input_keys)

    def build_outputs(self, keys: Any) -> Any:
        """Return a node for a key, and a tuple for a list, as Dask's own schedulers do."""
        if isinstance(keys, list):
            return tuple(map(self.build_outputs, keys))
        key = self._source_keys[keys]
        entry = self._graph[key]
        if isinstance(entry, DataNode):
            return Node(Task(return_value, self._options), (entry.value,), (), key)
        return self._finish_chain(key)

    def _list_task_keys(self, keys: Iterable[Hashable]) -> list[Hashable]:
        source_keys = {self._source_keys[key] for key in keys}
        task_keys = [key for key in source_keys if not isinstance(self._graph[key], DataNode)]
        # Set order is random. Sorted, adjacent chunks become adjacent tasks, which share a worker.
        return sorted(task_keys, key=str) if len(task_keys) > 1 else task_keys

    def _add_task(self, key: Hashable, input_keys: list[Hashable]) -> None:
        if len(input_keys) == 1 and self._reader_counts[input_keys[0]] == 1:
            chain = self._chains.pop(input_keys[0])
            inputs = {input_keys[0]: chain.result}
        else:
            chain = _Chain(
                list(map(self._finish_chain, input_keys)),
                StepBuilder(input_keys, self.side_effects),
            )
            inputs = {item: Register(~index) for index, item in enumerate(input_keys)}
        scope = {}
        for dependency in self._graph[key].dependencies:
            source_key = self._source_keys[dependency]
            source = self._graph[source_key]
            scope[dependency] = source.value if isinstance(source, DataNode) else inputs[source_key]
        chain.result = chain.builder.add_expression(self._graph[key], scope)
        self._chains[key] = chain

    def _finish_chain(self, key: Hashable) -> Node[Any]:
        if key not in self._nodes:
            name = ascii(key_split(key))[1:-1][:MAX_NAME_LENGTH] or "task"
            if name not in self._tasks:
                self._tasks[name] = Task(run_steps, self._options.apply_overrides({"name": name}))
            chain = self._chains.pop(key)
            arguments = chain.builder.finish_steps(chain.result), chain.input_nodes
            self._nodes[key] = Node(self._tasks[name], arguments, (), key)
        return self._nodes[key]


def _materialize_graph(dsk: Any) -> Mapping[Any, Any]:
    """Return the graph of `dsk`, with dataframe shuffles that move their data between tasks."""
    if isinstance(dsk, Mapping):
        return dsk
    expression = dsk
    if shuffles := sys.modules.get("dask.dataframe.dask_expr._shuffle"):
        while (shuffle := next(expression.find_operations(shuffles.DiskShuffle), None)) is not None:
            # A disk shuffle keeps the index whatever `ignore_index` is, as its metadata says.
            parameters: dict[str, Any] = {"ignore_index": False}
            if shuffle._filtered:  # A shuffle in several stages cannot select partitions.
                parameters["options"] = {"max_branch": shuffle.npartitions}
            operands = shuffle.substitute_parameters(parameters).operands
            rewritten = expression.substitute(shuffle, shuffles.TaskShuffle(*operands))
            if rewritten._name == expression._name:
                break  # `StepBuilder` refuses the remaining shuffle.
            expression = rewritten
    graph: Mapping[Any, Any] = expression.__dask_graph__()
    if expression is dsk:
        return graph
    renamed_keys = zip(
        _flatten_keys(dsk.__dask_keys__()), _flatten_keys(expression.__dask_keys__()), strict=True
    )
    return {**{old: Alias(old, new) for old, new in renamed_keys}, **graph}


def _flatten_keys(keys: Any) -> list[Any]:
    if not isinstance(keys, list):
        return [keys]
    return [key for item in keys for key in _flatten_keys(item)]


def _sort_ancestor_keys(
    graph: dict[Hashable, GraphNode], output_keys: list[Hashable]
) -> list[Hashable]:
    """Return `output_keys` and their ancestors in topological order."""
    dependencies: dict[Hashable, Iterable[Hashable]] = {}
    pending_keys = list(output_keys)
    while pending_keys:
        key = pending_keys.pop()
        if key not in dependencies:
            if key not in graph:
                raise UnknownKeyError(f"key={key!r:.200} is required but is not in the graph")
            dependencies[key] = graph[key].dependencies
            pending_keys += dependencies[key]
    try:
        return list(graphlib.TopologicalSorter(dependencies).static_order())
    except graphlib.CycleError as error:
        raise GraphError(f"the graph has a cycle: {error.args[1]!r:.1000}") from None
