"""Edits a Dask graph call by call, although Dask has fused its calls into subgraphs."""

import collections
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Mapping
from typing import Any

from dask._expr import ProhibitReuse
from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef, _execute_subgraph
from dask.utils import apply, key_split

from caravel.graph.dask_adapter.operands import is_orc_writer
from caravel.protocol.errors import GraphError, UnknownKeyError

Graph = dict[Any, GraphNode]


class GraphEditor:
    def __init__(self, graph: Graph, output_keys: list[Hashable]) -> None:
        ancestors = select_ancestors(graph, output_keys)
        self.entries = {key: _remove_identity(entry) for key, entry in ancestors.items()}
        self.owner_keys: dict[Hashable, Hashable] = {}  # Those of Dask, by added key.
        self._added_key_count = 0
        self._inlined_keys: set[Hashable] = set()

    def create_key(self, name: str, owner_key: Hashable = None) -> Any:
        """`owner_key` is the task that the new key computes a part of."""
        self._added_key_count += 1
        key = name, "caravel", self._added_key_count
        if owner_key is not None:
            self.owner_keys[key] = self.owner_keys.get(owner_key, owner_key)
        return key

    def resolve_key(self, key: Hashable) -> Hashable:
        while isinstance(entry := self.entries[key], Alias):
            key = entry.target
        return key

    def find_argument_key(self, argument: Any) -> Hashable | None:
        """Return the key that `argument` refers to, or None if it is no reference."""
        if isinstance(argument, Alias):
            return self.resolve_key(argument.target)
        return self.resolve_key(argument.key) if isinstance(argument, TaskRef) else None

    def resolve_argument(self, argument: Any) -> Any:
        """Return the literal value of `argument`, or the task that computes it."""
        if (key := self.find_argument_key(argument)) is not None:
            argument = self.entries[key]
        return argument.value if isinstance(argument, DataNode) else argument

    def resolve_call(self, task: Task) -> tuple[Any, list[Any]]:
        """Return the function of `task`, and its arguments as `resolve_argument` gives them."""
        function, arguments = unpack_call(task)
        return function, list(map(self.resolve_argument, arguments))

    def is_inlined(self, key: Hashable) -> bool:
        return key in self._inlined_keys

    def keep_keys(self, keys: set[Hashable]) -> None:
        """Exclude inlined calls from the fusion of `build_graph`."""
        self._inlined_keys -= keys

    def iterate_operands(self, entry: GraphNode) -> Iterator[Any]:
        """Yield the functions and literals of a task, also those that have their own keys."""
        if isinstance(entry, Task):
            yield from _iterate_own_operands(entry)
            for key in entry.dependencies:
                if isinstance(source := self.entries[self.resolve_key(key)], DataNode):
                    yield source.value

    def inline_calls(
        self, is_selected: Callable[[Any], bool], skipped_keys: Container[Hashable] = ()
    ) -> None:
        """Give each call with a selected operand its own key, apart from the calls around it."""
        pending_keys = [key for key in self.entries if key not in skipped_keys]
        while pending_keys:
            entry = self.entries[key := pending_keys.pop()]
            if isinstance(entry, Task) and any(map(is_selected, self.iterate_operands(entry))):
                if entry.has_subgraph():
                    pending_keys += self._inline_subgraph(key, entry)
                else:
                    pending_keys += self._inline_arguments(key, entry, is_selected)

    def build_graph(self, output_keys: list[Hashable]) -> Graph:
        """Return the ancestors of `output_keys`, with the inlined calls among them fused again."""
        subgraphs = collections.defaultdict[Hashable, Graph](dict)
        readers = collections.defaultdict(set, {key: {key} for key in output_keys})
        for key, entry in reversed(select_ancestors(self.entries, output_keys).items()):
            is_inner = key in self._inlined_keys and len(readers[key]) == 1
            root_key = readers[key].pop() if is_inner else key
            subgraphs[root_key][key] = entry
            for dependency in entry.dependencies:
                readers[dependency].add(root_key)
        return {key: _fuse_entries(key, subgraph) for key, subgraph in subgraphs.items()}

    def _inline_arguments(
        self, key: Any, entry: Task, is_selected: Callable[[Any], bool]
    ) -> list[Hashable]:
        function, arguments = unpack_call(entry)
        if function is not entry.func:
            entry = self.entries[key] = Task(entry.key, function, *arguments)
        new_keys = []

        def inline_argument(item: Any) -> Any:
            if not isinstance(item, Task):
                return item
            # With its own key, a list of partitions would be one large output.
            is_computation = type(item) is Task and (item.dependencies or item.has_subgraph())
            if not is_computation and not any(map(is_selected, self.iterate_operands(item))):
                return item
            new_keys.append(new_key := self.create_key(key_split(item.key or key), key))
            self.entries[new_key] = item
            return TaskRef(new_key)

        args = list(map(inline_argument, entry.args))
        kwargs = {name: inline_argument(item) for name, item in entry.kwargs.items()}
        if new_keys:
            self.entries[key] = Task(entry.key, entry.func, *args, **kwargs)
            self._inlined_keys.update(new_keys)
        return new_keys

    def _inline_subgraph(self, key: Hashable, entry: Any) -> list[Hashable]:
        subgraph, output_key, input_keys, *inputs = entry.args
        new_keys = {
            item: self.create_key(key_split(item), key) for item in (*subgraph, *input_keys)
        }
        self._inlined_keys.update(new_keys.values())
        new_keys[output_key] = key
        for inner_key, node in subgraph.items():
            if isinstance(node, Alias):
                node = Alias(new_keys[node.target])
            else:
                node = node.substitute({item: new_keys[item] for item in node.dependencies})
            self.entries[new_keys[inner_key]] = node
        for inner_key, node in zip(input_keys, inputs, strict=True):
            if not isinstance(node, GraphNode):
                node = Alias(node.key) if isinstance(node, TaskRef) else DataNode(None, node)
            self.entries[new_keys[inner_key]] = node
        return list(new_keys.values())


def unpack_call(task: Task) -> tuple[Any, list[Any]]:
    """Return the function and the arguments, keyword values last."""
    arguments = [*task.args, *task.kwargs.values()]
    if task.func is apply and is_orc_writer(arguments[0]):
        return arguments[0], list(arguments[1].args)  # They have the directory.
    return task.func, arguments


def flatten_keys(keys: Any) -> list[Any]:
    if not isinstance(keys, list):
        return [keys]
    return [key for item in keys for key in flatten_keys(item)]


def map_keys(function: Callable[[Any], Any], keys: Any) -> Any:
    """A list of keys gives a tuple, as in Dask's own schedulers."""
    if not isinstance(keys, list):
        return function(keys)
    return tuple(map_keys(function, item) for item in keys)


def select_ancestors(
    graph: Mapping[Any, GraphNode], output_keys: Iterable[Hashable], known_keys: Container[Any] = ()
) -> Graph:
    """Return `output_keys` and their ancestors, back to `known_keys`, in topological order."""
    ancestors: Graph = {}
    path: dict[Hashable, Iterator[Hashable]] = {}  # With each key, its unvisited siblings.
    pending_keys = iter(output_keys)
    while True:
        for key in pending_keys:
            if key in ancestors or key in known_keys:
                continue
            if key in path:
                cycle = [*path][[*path].index(key) :]
                raise GraphError(f"the graph has a cycle: {[*cycle, key]!r:.1000}")
            if (entry := graph.get(key)) is None:
                raise UnknownKeyError(f"key={key!r:.200} is required but is not in the graph")
            path[key], pending_keys = pending_keys, iter(entry.dependencies)
            break
        else:
            if not path:
                return ancestors
            key, pending_keys = path.popitem()
            ancestors[key] = graph[key]


def list_dependencies(entry: GraphNode) -> list[Any]:
    """Return them in an order that is equal in each process, since it selects the tasks' seeds."""
    keys = entry.dependencies
    if len(keys) < 2:
        return list(keys)
    # The key of a delayed call is a random string.
    if isinstance(entry, Task) and not entry.has_subgraph() and str in map(type, keys):
        return list(_iterate_references(entry))
    return sorted(keys, key=str)  # Adjacent chunks become adjacent tasks, which share a worker.


def _iterate_references(task: Task) -> Iterator[Any]:
    for item in (*task.args, *task.kwargs.values()):
        if isinstance(item, TaskRef):
            yield item.key
        elif isinstance(item, Task) and not item.has_subgraph():
            yield from _iterate_references(item)
        elif isinstance(item, GraphNode):
            yield from sorted(item.dependencies, key=str)


def _remove_identity(entry: GraphNode) -> GraphNode:
    """`delayed` wraps each task and literal of a collection that it receives in this function."""
    while isinstance(entry, Task) and entry.func is ProhibitReuse._identity:
        if not isinstance(entry.args[0], GraphNode):
            break
        entry = entry.args[0]
    return entry


def _fuse_entries(key: Hashable, subgraph: Graph) -> GraphNode:
    if len(subgraph) == 1:
        return subgraph[key]
    read_keys = {item for entry in subgraph.values() for item in entry.dependencies}
    input_keys = tuple(read_keys - subgraph.keys())
    return Task(key, _execute_subgraph, subgraph, key, input_keys, *map(TaskRef, input_keys))


def _iterate_own_operands(task: Task) -> Iterator[Any]:
    yield task.func
    arguments = (*task.args[0].values(), *task.args[3:]) if task.has_subgraph() else task.args
    for item in (*arguments, *task.kwargs.values()):
        if isinstance(item, Task):
            yield from _iterate_own_operands(item)
        elif not isinstance(item, (Alias, TaskRef)):
            yield item.value if isinstance(item, DataNode) else item
