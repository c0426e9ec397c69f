"""The digest of a graph's structure, names and literals, to which an idempotency key is bound.

It is equal in every process that runs the same program. A digest of the plan would not be: pickles
hold class tokens, file names, lock IDs and hash order (journal/idempotency-keys.md).
"""

import copyreg
import functools
import graphlib
import hashlib
import marshal
import pickle
import types
from collections.abc import Iterator
from typing import Any

from caravel.graph.dask_runtime import Step, run_steps
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, Task
from caravel.protocol.errors import GraphError
from caravel.serialization.arguments.decoder import load_with_parts
from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.arguments.snapshots import ArgumentSnapshot, LinkedArgument
from caravel.serialization.reducers import OUTPUT_REDUCERS_BY_TYPE_NAME
from caravel.serialization.values import deserialize_value

_SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
# Later versions record which equal objects are identical.
_MARSHAL_VERSION = 2


def compute_graph_fingerprint(outputs: object) -> bytes:
    """Call this only for `outputs` that compile."""
    hasher = _GraphHasher()
    try:
        nodes = _sort_nodes(outputs)
        for node in nodes:  # In topological order, so that a long chain does not recurse.
            hasher.hash_value(node)
    except RecursionError:
        raise GraphError(
            "an argument is nested too deeply to be compared for an idempotency_key; "
            "flatten it, or submit without a key"
        ) from None
    # Two equal calls differ from one shared call only in this count.
    call_count = sum(node.task.function is not run_steps for node in nodes)
    return hasher.hash_value((outputs, call_count))


def _sort_nodes(outputs: object) -> list[Node[Any]]:
    inputs: dict[Node[Any], list[Node[Any]]] = {}
    pending_nodes = list(_iterate_nodes(outputs))
    while pending_nodes:
        if (node := pending_nodes.pop()) not in inputs:
            arguments = node.arguments[1] if node.task.function is run_steps else node.arguments
            inputs[node] = list(_iterate_nodes(arguments))
            pending_nodes += inputs[node]
    return list(graphlib.TopologicalSorter(inputs).static_order())


def _iterate_nodes(value: Any) -> Iterator[Node[Any]]:
    if isinstance(value, Node):
        yield value
    elif type(value) is ArgumentSnapshot:
        yield from _iterate_nodes(value.parts)
    elif isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_nodes(item)


class _GraphHasher:
    """A Merkle hash of values, in which a node stands for its call."""

    def __init__(self) -> None:
        # Each entry holds its object, so that the `id` is not reused.
        self._digests: dict[int, tuple[bytes, object]] = {}
        self._snapshot_values: dict[ArgumentSnapshot, Any] = {}

    def hash_value(self, value: Any) -> bytes:
        if type(value) in _SCALAR_TYPES:
            return hashlib.sha256(marshal.dumps(value, _MARSHAL_VERSION)).digest()
        if type(value) is SharedValue:
            return self.hash_value(value.value)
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
            return self._hash_steps(*value.arguments)
        digest = hashlib.sha256(type(value).__qualname__.encode() + b"\0")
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
        return self.hash_value(_list_components(value))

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

        def hash_call(function: Any, /, *args: Any, **kwargs: Any) -> _Digest:
            is_alias = getattr(function, "value", function) is return_value
            return _Digest(self.hash_value(args[0] if is_alias else (function, args, kwargs)))

        hashed_steps = [(functools.partial(hash_call, step[0]), *step[1:]) for step in steps]
        return bytes(run_steps(hashed_steps, input_nodes))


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
    reducer = OUTPUT_REDUCERS_BY_TYPE_NAME.get(cls.__name__) or copyreg.dispatch_table.get(cls)
    reduction = NotImplemented if reducer is None else reducer(value)
    if reduction is NotImplemented:
        reduction = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if isinstance(reduction, str):
        return reduction
    return *reduction[:3], *(list(items or ()) for items in reduction[3:5])
