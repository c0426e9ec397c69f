"""Loads a task's arguments. `encoder` writes the format.

Arguments are the pickle of `(DIRECT_FORMAT, expressions, keyword_names)`, in which the keyword
arguments come last, or of `(INDIRECT_FORMAT, location, ())`, which locates such a pickle.

    expression: a scalar | [input position, ...] | (reference,) | (location, [reference, ...])
                | {item index: expression} | {path: expression}
    reference:  an input position | the location of a serialized value
    location:   the bytes themselves | (literal position, offset, size)

A location with references is a pickle. Each persistent ID is an index into them, or else the value.
Arguments that share an object are the items of one tuple. An argument with a path is that object of
the function's globals, and its expression is a copy for readers other than the task.
Arguments that are one object have one expression object, which the pickle's memo preserves.
If `protocol.item_selections` precede the pickle, an input position is the index of a selection.
"""

import functools
import io
import pickle
import reprlib
from collections.abc import Mapping, Sequence
from typing import Any

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.item_selections import has_selections, read_selections, remove_selections
from caravel.serialization.pickling.container_views import load_and_release_items
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.global_paths import resolve_path
from caravel.serialization.task_state.live_state import ABSENT, active
from caravel.serialization.values import deserialize_value, is_plain_value

DIRECT_FORMAT = 1
INDIRECT_FORMAT = 2

Location = bytes | tuple[int, int, int]
Literals = Sequence[memoryview] | Mapping[int, memoryview]

_ROW_TYPES = frozenset({dict, list, tuple, set, bytearray})
_ITEM_GETTERS = dict.__getitem__, list.__getitem__, tuple.__getitem__
_MAX_ARGUMENT_TEXT_LENGTH = 400
_MAX_DESCRIBED_ARGUMENT_COUNT = 20


def load_arguments(
    arguments: bytes,
    inputs: list[Any],
    literals: Literals,
    loader: "ReferenceLoader | None" = None,
) -> tuple[Sequence[Any], dict[str, Any]]:
    """Return positional and keyword arguments. They may alias `literals`, which must be private."""
    argument_format, values, keyword_names = pickle.loads(remove_selections(arguments))
    if argument_format == INDIRECT_FORMAT:
        arguments = bytes(ReferenceLoader(inputs, literals).read_location(values))
        return load_arguments(arguments, inputs, literals, loader)
    if argument_format != DIRECT_FORMAT:
        raise IncompatibleVersionError(
            f"{argument_format=} is unknown; use the cluster's Caravel version"
        )
    for index, expression in enumerate(values):
        if type(expression) is list:
            values[index] = [inputs[position] for position in expression]
        elif type(expression) is tuple:
            if type(expression[0]) is int:
                values[index] = inputs[expression[0]]
            else:
                loader = loader or ReferenceLoader(inputs, literals)
                values[index] = loader.load_argument(expression)
        elif type(expression) is dict:
            [(key, expression)] = expression.items()
            loader = loader or ReferenceLoader(inputs, literals)
            if type(key) is int:
                values[index] = loader.load_argument(expression)[key]
            elif (value := resolve_path(key)) is not ABSENT:
                values[index] = value
            else:
                values[index] = loader.load_argument(expression)
    if not keyword_names:
        return values, {}
    count = len(values) - len(keyword_names)
    return values[:count], dict(zip(keyword_names, values[count:], strict=True))


def has_plain_arguments(arguments: bytes, inputs: Sequence[object]) -> bool:
    """True only if they load without running code, as private, plain values."""
    if has_selections(arguments):
        return False
    for source in inputs:
        if type(source) is not bytes or not is_plain_value(source):
            return False
    argument_format, expressions, _ = pickle.loads(arguments)
    if argument_format != DIRECT_FORMAT:
        return False
    for expression in expressions:
        if type(expression) is tuple:
            reference = expression[0]
            is_plain = type(reference) is int or (
                type(reference) is bytes and is_plain_value(reference)
            )
            if not is_plain or len(expression) > 1:
                return False
        elif type(expression) is dict:
            return False
    return True


def describe_arguments(arguments: bytes, input_count: int, literals: Literals) -> str:
    """Return bounded text that shows the literal arguments. Never raises."""
    formatter = _ArgumentFormatter()
    formatter.maxstring = formatter.maxother = _MAX_ARGUMENT_TEXT_LENGTH
    formatter.maxlevel = 3
    formatter.maxdict = 10
    try:
        selections = read_selections(arguments, input_count)
        inputs = [_InputPlaceholder()] * (len(selections.modes) if selections else input_count)
        positional, keywords = load_arguments(arguments, inputs, literals)
        items = [("", value) for value in positional]
        items += [(f"{name}=", value) for name, value in keywords.items()]
        texts = [
            prefix + formatter.repr(value)[:_MAX_ARGUMENT_TEXT_LENGTH]
            for prefix, value in items[:_MAX_DESCRIBED_ARGUMENT_COUNT]
        ]
    except BaseException as error:
        return f"<arguments unavailable: {type(error).__name__}>"
    return ", ".join(texts if len(texts) == len(items) else [*texts, "..."])


class _ArgumentFormatter(reprlib.Repr):
    """Readers of a shared run see the text, so it has a callable's name and none of its state."""

    def repr1(self, value: Any, level: int) -> str:
        while isinstance(value, functools.partial):
            value = value.func
        if not callable(value):
            return super().repr1(value, level)
        name = getattr(value, "__qualname__", None)
        return f"<{name if isinstance(name, str) else type(value).__qualname__}>"


class _InputPlaceholder:
    def __repr__(self) -> str:
        return "<input>"


class _ArgumentUnpickler(pickle.Unpickler):
    referenced_values: list[Any]

    def persistent_load(self, key: Any) -> Any:
        return self.referenced_values[key] if type(key) is int else key


def load_with_parts(data: bytes | memoryview, referenced_values: list[Any]) -> Any:
    return load_and_release_items(_unpickle_argument, data, referenced_values)


def _unpickle_argument(data: bytes | memoryview, referenced_values: list[Any]) -> Any:
    unpickler = _ArgumentUnpickler(io.BytesIO(data))
    unpickler.referenced_values = referenced_values
    return unpickler.load()


def get_nested_item(container: Any, *keys: Any) -> Any:
    """A tuple among `keys` is a cell's block index, or None in an array, and its flat index."""
    for key in keys:
        if type(key) is tuple:
            block_index, index = key
            array = container if block_index is None else container._mgr.blocks[block_index].values
            container = array.flat[index]
        else:
            container = container[key]
    return container


def select_shared_item(item: Any, container: Any, *keys: Any) -> Any:
    """Return the object inside `container` of which `item` is a copy, or else `item`.

    Other `__getitem__` methods may run the user's code. A generator inside an input that several
    tasks read refuses draws, whereas that of `item` may belong to this task alone.
    """
    for key in keys:
        get_item = getattr(type(container), "__getitem__", None)
        is_stored = get_item in _ITEM_GETTERS and (
            isinstance(container, Sequence) or key in container
        )
        is_plain_array = is_array(container) and type(container).__module__ == "numpy"
        if shared_state.generators or not (is_stored or is_plain_array):
            return item
        container = container[key]
    return container


def list_rows(collection: Any) -> list[Any]:
    """Return the mutable containers inside `collection`, in an order that a load preserves."""
    containers = {id(collection): collection}
    for container in (pending := [collection]):
        for item in container.values() if type(container) is dict else container:
            if type(item) in _ROW_TYPES and id(item) not in containers:
                containers[id(item)] = item
                pending += [item] if type(item) in (dict, list, tuple) else ()
    return [item for item in containers.values() if type(item) is not tuple]


def link_rows(collection: Any, links: bytes) -> Any:
    """Replace the containers inside `collection` that are objects of the function's globals.

    `links` is a serialized list of each one's index in `list_rows(collection)`, and its path.
    """
    if active.state is None:
        return collection
    rows = list_rows(collection)  # It keeps each `id` in use.
    old_tuples = []  # So does this.
    replacements = {id(rows[index]): resolve_path(path) for index, path in deserialize_value(links)}

    def replace_items(value: Any) -> Any:
        if id(value) in replacements:
            return replacements[id(value)]
        if type(value) is tuple:
            old_tuples.append(value)
            return replacements.setdefault(id(value), tuple(map(replace_items, value)))
        if type(value) in (dict, list):
            replacements[id(value)] = value
            for key, item in value.items() if type(value) is dict else enumerate(value):
                value[key] = replace_items(item)
        return value

    return replace_items(collection)


def load_bundle(data: memoryview, *parts: memoryview) -> Any:
    """Load a pickle whose persistent IDs are indices into the serialized values `parts`."""
    return load_with_parts(data, [deserialize_value(memoryview(part)) for part in parts])


class ReferenceLoader:
    def __init__(self, inputs: list[Any], literals: Literals) -> None:
        self._inputs = inputs
        self._literals = literals
        self.aliased_locations: set[Location] = set()
        # Each entry holds its expression, so that the `id` is not reused.
        self._arguments: dict[int, tuple[object, object]] = {}

    def load_argument(self, expression: tuple[Any, ...]) -> Any:
        if id(expression) not in self._arguments:
            self._arguments[id(expression)] = self.load_new_argument(*expression), expression
        return self._arguments[id(expression)][0]

    def load_new_argument(self, location: Any, references: Sequence[Any] | None = None) -> Any:
        return self.load_expression(location, references)

    def load_expression(
        self, location: Location, references: Sequence[int | Location] | None = None
    ) -> Any:
        if references is None:
            return deserialize_value(self.read_location(location))
        values = [
            self._inputs[item] if isinstance(item, int) else self.load_expression(item)
            for item in references
        ]
        return load_with_parts(self.read_location(location), values)

    def read_location(self, location: Location) -> bytes | memoryview:
        if isinstance(location, bytes):
            return location
        position, offset, size = location
        view = self._literals[position][offset : offset + size]
        # Equal arrays are stored once but must not share memory: a read-only view forces a copy.
        if location in self.aliased_locations:
            return view.toreadonly()
        self.aliased_locations.add(location)
        return view
