"""The digest of a graph's structure, names and literals, to which an idempotency key is bound.

It is equal in every process that runs the same program. A digest of the plan would not be: pickles
hold class tokens, file names, lock IDs and hash order (journal/idempotency-keys.md).
"""

import copyreg
import enum
import functools
import graphlib
import hashlib
import marshal
import operator
import pathlib
import pickle
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from caravel.graph.dask_adapter.directories import select_first
from caravel.graph.dask_adapter.function_names import CONTAINER_FUNCTION_NAMES, FINALIZE_STORE_NAME
from caravel.graph.dask_adapter.read_monitor import load_chunk
from caravel.graph.dask_adapter.runtime import Step, run_steps
from caravel.graph.identity.captured_literals import (
    hash_captured_literals,
    is_library_lock,
    is_local_name,
)
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, Task, item_repeat_counts
from caravel.protocol.errors import GraphError
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.arguments.decoder import load_with_parts
from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.arguments.snapshots import ArgumentSnapshot, LinkedArgument
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.pickling.canonical import ValuePickler
from caravel.serialization.pickling.pickler import is_class_pickled_by_value
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    get_global_name,
    reduce_cell,
)
from caravel.serialization.release_0_4 import pickler as release_0_4
from caravel.serialization.resource_types.file_identity import FileIdentity, VerifyingOpener
from caravel.serialization.task_state.class_state import get_plain_function, select_attributes
from caravel.serialization.task_state.live_state import client_instances
from caravel.serialization.task_state.resources import describe_resource
from caravel.serialization.task_state.state_reducers import find_state_reducer
from caravel.serialization.user_classes.classes import describe_class_layout
from caravel.serialization.values import deserialize_value

_SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_CODE_TYPES = Task, types.ModuleType, types.FunctionType, types.CodeType, types.MappingProxyType
# Later versions record which equal objects are identical.
_MARSHAL_VERSION = 2
_FINGERPRINT_PREFIX = b"caravel2"
_LINK_FUNCTION_NAMES = b"build_global_view", b"resolve_global_object", b"resolve_instance"
# Their module and their reductions differ between Python versions.
_PATH_TYPES = pathlib.PosixPath, pathlib.PurePosixPath, pathlib.PureWindowsPath


def compute_graph_fingerprint(outputs: object) -> bytes:
    """Call this only for `outputs` that compile."""
    return _FINGERPRINT_PREFIX + _GraphHasher().hash_graph(outputs)[len(_FINGERPRINT_PREFIX) :]


def matches_earlier_fingerprint(outputs: object, fingerprint: bytes) -> bool:
    """Return whether a release before 0.5.0 may have stored `fingerprint` for `outputs`."""
    if fingerprint.startswith(_FINGERPRINT_PREFIX):
        return False
    hashers = _BaseHasher(), _FlatteningHasher("FORC"), _FlatteningHasher("C")
    return not fingerprint or any(
        fingerprint in item.iterate_earlier_digests(outputs) for item in hashers
    )


def _list_count_differences(nodes: Iterable[Node[Any]]) -> list[int]:
    """Return how many more of `nodes`, in topological order, an earlier release may have had.

    0.4.0 had one node for each `int` or `str` key of a node, whatever the context of its `bind`.
    For other keys, and in 0.3.0, each `node[key]` was a new node, which may have been unused.
    """
    first_nodes: dict[object, Node[Any]] = {}
    merged_nodes: dict[Node[Any], Node[Any]] = {}
    repeated_nodes: set[Node[Any]] = set()
    total_repeat_count = 0
    for node in nodes:
        if node.task.function is operator.getitem and len(node.arguments) == 2:
            parent, key = node.arguments
            total_repeat_count += item_repeat_counts.get(node, 0)
            if not isinstance(parent, Node):
                continue
            if type(key) not in (int, str) or parent in repeated_nodes:
                repeated_nodes.add(node)
            if type(key) in (int, str):
                first_node = first_nodes.setdefault((merged_nodes.get(parent, parent), key), node)
                if first_node is not node:
                    merged_nodes[node] = first_node
    repeat_count = sum(item_repeat_counts.get(node, 0) for node in repeated_nodes)
    return [*range(-len(merged_nodes), repeat_count + 1), total_repeat_count]


def _count_calls(nodes: Iterable[Node[Any]]) -> int:
    """Two equal calls differ from one shared call in this count."""
    return sum(node.task.function is not run_steps for node in nodes)


def _sort_nodes(outputs: object) -> dict[Node[Any], list[Node[Any]]]:
    """Return the inputs of each node, in topological order."""
    inputs: dict[Node[Any], list[Node[Any]]] = {}
    pending_nodes = list(_iterate_nodes(outputs))
    while pending_nodes:
        if (node := pending_nodes.pop()) not in inputs:
            arguments = node.arguments[1] if node.task.function is run_steps else node.arguments
            inputs[node] = list(_iterate_nodes(arguments))
            pending_nodes += inputs[node]
    return {node: inputs[node] for node in graphlib.TopologicalSorter(inputs).static_order()}


def _iterate_nodes(value: Any) -> Iterator[Node[Any]]:
    if isinstance(value, Node):
        yield value
    elif type(value) is ArgumentSnapshot:
        yield from _iterate_nodes(value.parts)
    elif isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_nodes(item)


class _BaseHasher:
    """A Merkle hash of values, in which a node stands for its call.

    0.3.0 and 0.4.0 stored its digests, so they must not change. It confuses some values.
    """

    def __init__(self) -> None:
        # Each entry holds its object, so that the `id` is not reused.
        self._digests: dict[int, tuple[bytes, object]] = {}
        self._snapshot_values: dict[ArgumentSnapshot, Any] = {}

    def iterate_earlier_digests(self, outputs: object) -> Iterator[bytes]:
        call_count = _count_calls(nodes := self._hash_nodes(outputs))
        for difference in _list_count_differences(nodes):
            yield self.hash_value((outputs, call_count + difference))

    def _hash_nodes(self, outputs: object) -> dict[Node[Any], list[Node[Any]]]:
        try:
            nodes = _sort_nodes(outputs)
            for node in nodes:  # In topological order, so that a long chain does not recurse.
                self.hash_value(node)
        except RecursionError:
            raise GraphError(
                "an argument is nested too deeply to be compared for an idempotency_key; "
                "flatten it, or submit without a key"
            ) from None
        return nodes

    def hash_value(self, value: Any) -> bytes:
        if type(value) in _SCALAR_TYPES:
            return hashlib.sha256(marshal.dumps(value, _MARSHAL_VERSION)).digest()
        if type(value) is SharedValue:
            return self.hash_value(value.value)
        # These describe the storage on this machine, and not the graph.
        if type(value) is FileIdentity:
            return self.hash_value(None)
        if type(value) is VerifyingOpener:
            return self.hash_value(value.opener)
        if type(value) is functools.partial and _is_routing_function(value.func):
            return self.hash_value(value.args[0])  # Dask's grouper, as 0.4.0 sent it.
        if id(value) not in self._digests:
            self._digests[id(value)] = bytes(32), value  # The digest of a cyclic reference.
            self._digests[id(value)] = self._hash_object(value), value
        return self._digests[id(value)][0]

    def _hash_object(self, value: Any) -> bytes:
        if type(value) is _Digest:
            return bytes(value)
        if type(value) is ArgumentSnapshot:
            return self.hash_value(self._load_argument(value))
        if type(value) is LinkedArgument:
            copy = self._load_argument(value.snapshot)
            return self.hash_value(copy[value.key] if type(value.key) is int else copy)
        if isinstance(value, Node) and value.task.function is run_steps:
            return self._hash_steps(*value.arguments[:2])
        if type(value).__name__ == "VerifiedStorePath":  # A load wraps the path of a Zarr node.
            constructor, arguments = value.__reduce__()
            return self.hash_value(constructor(*arguments))
        if type(value).__name__ == "VerifiedGroup":
            return self.hash_value(type(value).__base__(*value.__reduce__()[1]))  # type: ignore[misc]
        cls = Node if isinstance(value, Node) else type(value)
        digest = hashlib.sha256(cls.__qualname__.encode() + b"\0")
        digest.update(self._encode_content(value))
        return digest.digest()

    def _encode_content(self, value: Any) -> bytes | memoryview:
        if type(value) in (list, tuple):
            if _SCALAR_TYPES.issuperset(map(type, value)):
                return marshal.dumps(value, _MARSHAL_VERSION)
            return b"".join(map(self.hash_value, value))
        if type(value) in (set, frozenset, dict):
            items = value.items() if type(value) is dict else value
            return b"".join(sorted(map(self.hash_value, items)))
        if type(value) in (bytearray, pickle.PickleBuffer):
            return pickle.PickleBuffer(value).raw()
        return self.hash_value(self._list_components(value))

    def _list_components(self, value: Any) -> object:
        return _list_components(value)

    def _load_argument(self, argument: Any) -> Any:
        if type(argument) is not ArgumentSnapshot:
            return argument
        if argument.parts is not None:
            return load_with_parts(argument.data, list(map(self._load_argument, argument.parts)))
        if argument not in self._snapshot_values:  # A large part of many arguments.
            self._snapshot_values[argument] = deserialize_value(argument.data)
        return self._snapshot_values[argument]

    def _hash_steps(self, steps: list[Step], input_nodes: list[Node[Any]]) -> bytes:
        """Hash the expression alone: the order of steps and inputs follows Dask's random keys."""

        hashed_steps = [(functools.partial(self._hash_call, step[0]), *step[1:]) for step in steps]
        return bytes(run_steps(hashed_steps, input_nodes))

    def _hash_call(self, function: Any, /, *args: Any, **kwargs: Any) -> "_Digest":
        target = getattr(function, "value", function)
        # The adapter adds these. A barrier has random names.
        is_alias = any(target is item for item in (return_value, select_first, load_chunk))
        return _Digest(self.hash_value(args[0] if is_alias else (function, args, kwargs)))


class _FlatteningHasher(_BaseHasher):
    """0.4.0 loaded an argument's strided array in C order, and its `memoryview` as `bytes`."""

    def __init__(self, kept_layout: str) -> None:
        """`kept_layout` is the flag of the arrays that are taken as they are."""
        super().__init__()
        self._kept_layout = kept_layout

    def _hash_object(self, value: Any) -> bytes:
        if type(value) is memoryview:
            return self.hash_value(value.tobytes())
        if type(value).__name__ == "ndarray" and not value.flags[self._kept_layout]:
            return self.hash_value(value.copy())
        if type(value).__name__ == "MaskedArray" and value.dtype.hasobject:
            constructor, arguments, state = value.__reduce__()  # Its load sets more attributes.
            (value := constructor(*arguments)).__setstate__(state)
        return super()._hash_object(value)


class _GraphHasher(_BaseHasher):
    """Hashes the form in which `bind` sends a value, and refuses a value that has none."""

    def __init__(self) -> None:
        super().__init__()
        self._pickler = ValuePickler(None, flattens_mutable_items=False)
        self._capture_digests: dict[bytes, bytes] = {}
        self._linked_values: dict[tuple[ArgumentSnapshot, object], Any] = {}
        self._container_items: dict[bytes, list[bytes]] = {}  # Of Dask's steps, by digest.

    def hash_graph(self, outputs: object) -> bytes:
        nodes = self._hash_nodes(outputs)
        return self.hash_value((outputs, self._describe_sharing(outputs, nodes)))

    def _hash_call(self, function: Any, /, *args: Any, **kwargs: Any) -> "_Digest":
        target = getattr(function, "value", function)
        module_name = str(getattr(target, "__module__", ""))
        name = module_name.partition(".")[0], str(getattr(target, "__name__", ""))
        if name == FINALIZE_STORE_NAME and args:
            # Its caller lists the writes in hash order, and it only waits for them.
            args = sorted(self._iterate_items(self.hash_value(args[0]))), *args[1:]
        digest = super()._hash_call(function, *args, **kwargs)
        if name in CONTAINER_FUNCTION_NAMES:
            self._container_items[digest] = list(map(self.hash_value, args))
        return digest

    def _iterate_items(self, digest: bytes) -> Iterator[bytes]:
        if digest not in self._container_items:
            yield digest
        for item in self._container_items.get(digest, ()):
            yield from self._iterate_items(item)

    def _describe_sharing(self, outputs: object, nodes: dict[Node[Any], list[Node[Any]]]) -> object:
        """Number the calls in the order of their first use. Dask's steps have no stable order."""
        numbers: dict[Node[Any], int] = {}
        uses, pending_nodes = [], list(_iterate_nodes(outputs))
        while pending_nodes:
            if (node := pending_nodes.pop()).task.function is not run_steps:
                if node not in numbers:
                    pending_nodes += nodes[node]
                uses.append(numbers.setdefault(node, len(numbers)))
        return uses, _count_calls(nodes)

    def _encode_content(self, value: Any) -> bytes | memoryview:
        if type(value) is dict:  # A task sees the order of its items.
            return b"".join(map(self.hash_value, value.items()))
        return super()._encode_content(value)

    def _list_components(self, value: Any) -> object:
        if isinstance(value, Node):
            arguments = self._resolve_links(value)
            return value.task.name, self._get_function(value), arguments, value.keyword_names
        if isinstance(value, type):
            module_name = "pathlib" if value.__module__ == "pathlib._local" else value.__module__
            return module_name, value.__qualname__, _describe_class(value)
        if type(value) in _PATH_TYPES:
            return str(value)
        if isinstance(value, memoryview):
            return value.format, value.shape, value.tobytes()
        if type(value) is types.CellType:
            return reduce_cell(value)[2:]
        if type(value) is CACHED_FUNCTION_TYPE:
            return vars(value)["__wrapped__"]
        if type(value) is types.FunctionType and is_local_name(value.__qualname__) and vars(value):
            return super()._list_components(value), vars(value)
        if isinstance(value, _CODE_TYPES):
            return super()._list_components(value)
        if type(value) is property:
            return value.fget, value.fset, value.fdel
        if is_library_lock(type(value)):
            return None
        components = get_adapter(type(value).__module__).ordered_components
        if list_components := components.get(type(value).__name__):
            return list_components(value, self.hash_value)
        try:
            return type(value), self._reduce_object(value)
        except Exception as error:
            if description := describe_resource(value):
                return description
            raise GraphError(
                f"a {type(value).__qualname__} cannot be compared for an idempotency_key "
                f"({error}); create it inside the task, or submit without a key"
            ) from None

    def _resolve_links(self, node: Node[Any]) -> tuple[Any, ...]:
        """An argument has only an index for an object that the function's state holds too."""
        arguments = list(node.arguments)
        for index, argument in enumerate(arguments):
            is_joint = type(argument) is LinkedArgument and type(argument.key) is int
            snapshot = argument.snapshot if type(argument) is LinkedArgument else argument
            if node.binding is not None and _has_links(snapshot):
                if (key := (snapshot, node.binding.capture)) not in self._linked_values:
                    token = client_instances.set(list(key[1].collector.instances.values()))
                    try:  # Equal snapshots of other functions stand for other objects.
                        self._linked_values[key] = _BaseHasher()._load_argument(snapshot)
                    finally:
                        client_instances.reset(token)
                value = self._linked_values[key]
                arguments[index] = value[argument.key] if is_joint else value
        return tuple(arguments)

    def _get_function(self, node: Node[Any]) -> object:
        """The client may have changed the function's literals since `bind`."""
        function = node.task.function
        if node.binding is None or (
            type(function) is types.FunctionType
            and not (function.__closure__ or function.__defaults__ or function.__kwdefaults__)
            and not (vars(function) and is_local_name(function.__qualname__))
        ):
            return function
        capture = node.binding.capture
        if (key := capture.data) not in self._capture_digests:
            self._capture_digests[key] = hash_captured_literals(capture, self.hash_value)
        return self._capture_digests[key]

    def _reduce_object(self, value: Any) -> object:
        cls = type(value)
        reduction = self._pickler.reducer_override(value)
        for reducer in self._pickler.dispatch_table.get(cls), find_state_reducer(cls):
            if reduction is NotImplemented and reducer is not None:
                reduction = reducer(value)
        if reduction is NotImplemented:
            reduction = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        return _convert_reduction(reduction)


def _is_routing_function(function: object) -> bool:
    """Its module imports Dask, which is optional."""
    shuffles = sys.modules.get("caravel.graph.dask_adapter.shuffles")
    return shuffles is not None and function is shuffles.compute_routing_key


def _has_links(argument: object) -> bool:
    return type(argument) is ArgumentSnapshot and (
        any(name in argument.data for name in _LINK_FUNCTION_NAMES)
        or any(map(_has_links, argument.parts or ()))
    )


def _describe_class(cls: type) -> object:
    """The attributes of a class that is a global count as globals."""
    if get_module_kind(cls.__module__) not in USER_KINDS and not is_class_pickled_by_value(cls):
        return None
    members = cls.__members__.items() if issubclass(cls, enum.Enum) else ()
    attributes = {}
    if not get_global_name(cls):
        attributes = {name: item for name, item in vars(cls).items() if type(item) in _SCALAR_TYPES}
        attributes |= select_attributes(cls)
    if members:  # An enum's other attributes repeat its members.
        attributes = {name: item for name, item in attributes.items() if _is_own_method(item)}
    return (
        describe_class_layout(cls),
        [(name, member.value) for name, member in members],
        () if get_global_name(cls) else (type(cls), cls.__bases__),
        {name: item for name, item in attributes.items() if _is_compared_attribute(name, item)},
    )


def _is_own_method(value: Any) -> bool:
    function = get_plain_function(value.fget if type(value) is property else value)
    return function is not None and get_module_kind(function.__module__) in USER_KINDS


def _is_compared_attribute(name: str, value: object) -> bool:
    if type(value) is property or get_plain_function(value):
        return True
    if type(value) in _SCALAR_TYPES:
        return name not in ("__doc__", "__firstlineno__")
    is_own_type = get_module_kind(type(value).__module__) in USER_KINDS
    return not name.startswith("__") and (is_own_type or not hasattr(type(value), "__set__"))


class _Digest(bytes):
    """Stands for a value that is already hashed."""


def _list_components(value: Any) -> object:
    """Return what identifies `value` among the objects of its type. Code is identified by name."""
    if isinstance(value, Node):
        return value.task, value.arguments, value.keyword_names
    if isinstance(value, Task):
        return value.name, value.function
    if isinstance(value, type):
        return value.__module__, value.__qualname__
    if isinstance(value, types.ModuleType):
        return value.__name__
    if isinstance(value, types.FunctionType):
        code = value.__code__ if value.__name__ == "<lambda>" else None  # A lambda has no name.
        literals = value.__defaults__, value.__kwdefaults__, value.__closure__
        return value.__module__, value.__qualname__, code, literals
    if isinstance(value, types.CodeType):
        return value.co_code, value.co_consts, value.co_names
    if isinstance(value, types.MappingProxyType):
        return dict(value)
    if isinstance(value, memoryview):
        return value.tobytes()
    if type(value).__name__.endswith("Lock"):  # The locks of Dask and xarray have random tokens.
        return None
    try:
        return value.cell_contents if isinstance(value, types.CellType) else _reduce_object(value)
    except (TypeError, ValueError, pickle.PicklingError):
        return None  # The graph compiled, so workers recreate this object without its state.


def _reduce_object(value: Any) -> object:
    cls = type(value)
    reducer = release_0_4.find_named_reducer(cls) or copyreg.dispatch_table.get(cls)
    reduction = NotImplemented if reducer is None else reducer(value)
    if reduction is NotImplemented:
        reduction = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return _convert_reduction(reduction)


def _convert_reduction(reduction: Any) -> object:
    if isinstance(reduction, str):
        return reduction
    return *reduction[:3], *(list(items or ()) for items in reduction[3:5])
