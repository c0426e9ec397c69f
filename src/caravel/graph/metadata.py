"""`Plan.metadata`: what any client needs to turn a run's outputs into its result."""

import contextlib
import copy
import functools
import pkgutil
import sys
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import msgspec

from caravel.protocol.errors import SerializationError
from caravel.protocol.run_metadata import decode_metadata
from caravel.serialization.modules.code_paths import GlobalPath
from caravel.serialization.pickling.foreign_code import PYTHON_MINOR_VERSION, foreign_version
from caravel.serialization.task_state.constants import create_client_table
from caravel.serialization.user_classes.class_scope import ClassScope
from caravel.serialization.user_classes.classes import describe_class_layout, resolve_global_class
from caravel.serialization.values import deserialize_value

_Loader = Callable[[bytes], Any]


def compress_task_keys(task_keys: list[str]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(task_keys), level=1)


def get_task_keys(metadata: bytes) -> list[str] | None:
    """Return the key of each task, or None if the graph had no keys."""
    data = decode_metadata(metadata).compressed_task_keys
    return None if data is None else msgspec.msgpack.decode(zlib.decompress(data), type=list[str])


def create_run_scope(metadata: bytes) -> ClassScope:
    """Return the scope in which the run's outputs, exceptions and result shape load."""
    decoded = decode_metadata(metadata)
    resolve_class = functools.partial(_resolve_run_class, decoded.class_definitions)
    constants = create_client_table(decoded.constants_key, decoded.constant_names)
    is_native = decoded.python_version == PYTHON_MINOR_VERSION
    return ClassScope(resolve_class, constants, "" if is_native else decoded.python_version)


def _resolve_run_class(definitions: bytes, token: str) -> type | None:
    from caravel.serialization.user_classes.imported_classes import (
        resolve_run_class,  # Few results need it.
    )

    cls = resolve_run_class(definitions, token)
    if cls is not None and foreign_version.get():  # A token has a digest of its bytecode.
        own_class: object = sys.modules["__main__"]
        for name in cls.__qualname__.split("."):
            own_class = getattr(own_class, name, None)
        if (
            isinstance(own_class, type)
            and own_class.__module__ == cls.__module__
            and describe_class_layout(own_class) == describe_class_layout(cls)
        ):
            return own_class
    return cls


def list_run_code(metadata: bytes) -> tuple[dict[str, type], list[type | GlobalPath]]:
    """Return the user's code that the run's outputs may refer to, as far as it loads here.

    The first has classes by their tokens in that run. The outputs refer to the others by name.
    """
    decoded, copied_classes = decode_metadata(metadata), {}
    local_roots: list[type | GlobalPath] = [
        GlobalPath(*item) for item in decoded.local_paths or () if item[0] in sys.modules
    ]
    with create_run_scope(metadata):
        for token in decoded.class_tokens:
            with contextlib.suppress(SerializationError, ImportError, AttributeError):
                copied_classes[token] = resolve_global_class(token)
    for name in decoded.local_class_names:
        with contextlib.suppress(ImportError, AttributeError):
            local_roots.append(pkgutil.resolve_name(name))
    return copied_classes, local_roots


def load_result_shape(metadata: bytes, load_value: _Loader = deserialize_value) -> Any:
    """Return the submitted outputs, with a task index in place of each node."""
    with create_run_scope(metadata):
        return load_value(decode_metadata(metadata).result_shape)


def build_result(
    metadata: bytes, values: Sequence[Any], load_value: _Loader = deserialize_value
) -> Any:
    """Arrange `values`, which are in the order of `Plan.output_indices`, in the submitted shape."""
    shape = load_result_shape(metadata, load_value)
    output_indices = sorted(set(list_leaves(shape)))
    return map_leaves(dict(zip(output_indices, values, strict=True)).__getitem__, shape)


def build_partial_result(
    metadata: bytes,
    values_by_task_index: Mapping[int, Any],
    default: object,
    load_value: _Loader = deserialize_value,
) -> Any:
    shape = load_result_shape(metadata, load_value)
    return map_leaves(lambda task_index: values_by_task_index.get(task_index, default), shape)


def map_leaves(function: Callable[[Any], Any], structure: Any) -> Any:
    """Copy nested lists, tuples and dicts, with `function` applied to each other value."""
    if isinstance(structure, dict):
        mapping = copy.copy(structure)
        for key, value in structure.items():
            mapping[key] = map_leaves(function, value)
        return mapping
    if not isinstance(structure, (list, tuple)):
        return function(structure)
    if any(issubclass(cls, (dict, list, tuple)) for cls in set(map(type, structure))):
        items = [map_leaves(function, item) for item in structure]
    else:
        items = list(map(function, structure))
    return items if isinstance(structure, list) else getattr(structure, "_make", tuple)(items)


def list_leaves(structure: Any) -> list[Any]:
    leaves: list[Any] = []
    map_leaves(leaves.append, structure)
    return leaves


def iterate_leaves(
    structure: Any, path: tuple[Any, ...] = ()
) -> Iterator[tuple[tuple[Any, ...], Any]]:
    """Yield each leaf, after the keys and indices that lead to it."""
    if not isinstance(structure, (dict, list, tuple)):
        yield path, structure
        return
    for key, item in structure.items() if isinstance(structure, dict) else enumerate(structure):
        yield from iterate_leaves(item, (*path, key))
