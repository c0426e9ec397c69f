"""The stored form of a value. Its first byte names the format:

1. a plain pickle of a number or a short string;
2. a canonical pickle;
3. the buffer count, the sizes of a canonical pickle and of each buffer, then the pickle, then the
   buffers, each aligned to `BUFFER_ALIGNMENT`;
4. the content of a `bytes` object;
5. padding to `BUFFER_ALIGNMENT`, the content of a large `bytes` object and a NUL, which an executor
   can use without a copy;
6. a container whose items are serialized values (`protocol.output_parts`);
7. a numeric array that is such an item (`parts.array_parts`).
"""

import functools
import importlib
import io
import pickle
import re
import struct
from collections.abc import Callable
from typing import Any, TypeVar

import xxhash

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.limits import KIB
from caravel.protocol.output_parts import (
    DICT_KIND,
    LIST_KIND,
    OBJECT_KIND,
    PARTS_FORMAT,
    list_parts,
)
from caravel.serialization.pickling.canonical import ValuePickler
from caravel.serialization.pickling.columns import (
    MIN_OUT_OF_BAND_SIZE,
    NUMBER_TYPES,
    SharedContainerError,
)
from caravel.serialization.pickling.container_views import load_and_release_items
from caravel.serialization.pickling.nan_objects import is_named_nan
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL, CodeReferences
from caravel.serialization.randomness.generators import mark_shared_generators
from caravel.serialization.task_outputs.output_links import OutputLinker
from caravel.serialization.task_outputs.output_pickler import OutputPickler
from caravel.serialization.task_outputs.output_stability import output_stability
from caravel.serialization.task_state.live_state import find_constant_table

Segments = list[bytes | memoryview]
_PicklerT = TypeVar("_PicklerT", bound=ValuePickler)

BUFFER_ALIGNMENT = 64
MIN_ALIGNED_BYTES_SIZE = 512 * KIB

SCALAR_FORMAT = b"\x01"
_PICKLE_FORMAT = b"\x02"
_BUFFERS_FORMAT = b"\x03"
BYTES_FORMAT = b"\x04"
_ALIGNED_BYTES_FORMAT = b"\x05"
ARRAY_FORMAT = b"\x07"
_BUFFERS_HEADER = struct.Struct("<cIQ")
# STACK_GLOBAL and EXT1 to EXT4: how a pickle of protocol 4 or later names a class or a function.
_GLOBAL_OPCODE = re.compile(rb"[\x93\x82-\x84]")


class _CanonicalUnpickler(pickle.Unpickler):
    def persistent_load(self, representative: Any) -> Any:
        return representative


def serialize_value(
    value: Any,
    references: CodeReferences | None = None,
    is_output: bool = False,
    format_version: int = 0,
) -> Segments:
    """Return byte segments whose concatenation is the stored form. Large buffers are not copied.

    A client passes `references` to collect the code that must be sent with the value. With
    `is_output`, the value may refer to the constants of the running task. The default
    `format_version` is for bytes that are compared with those of earlier releases.
    """
    if (segments := serialize_plain_value(value, references)) is not None:
        return segments
    create_pickler: Callable[[bool], ValuePickler] = functools.partial(ValuePickler, references)
    if format_version:
        create_pickler = functools.partial(OutputPickler, format_version, references)
    pickler = _pickle_object(value, create_pickler, _create_linker() if is_output else None)
    return build_segments(pickler.chunks, pickler.buffers)


def serialize_plain_value(value: Any, references: CodeReferences | None) -> Segments | None:
    """Return None if `value` needs a pickler."""
    value_type = type(value)
    if value_type is bytes:
        if len(value) >= MIN_ALIGNED_BYTES_SIZE:
            return [_ALIGNED_BYTES_FORMAT.ljust(BUFFER_ALIGNMENT, b"\0"), value, b"\0"]
        is_small = len(value) < MIN_OUT_OF_BAND_SIZE
        return [BYTES_FORMAT + value] if is_small else [BYTES_FORMAT, value]
    is_number = value_type in NUMBER_TYPES and not is_named_nan(value, references is not None)
    if is_number or (value_type is str and len(value) < MIN_OUT_OF_BAND_SIZE):
        return [SCALAR_FORMAT + pickle.dumps(value, PICKLE_PROTOCOL)]
    is_array = value_type.__name__ == "ndarray" and value_type.__module__ == "numpy"
    if is_array and references is None and (parts := _import_array_pickler()(value)):
        return build_segments(*parts)
    return None


def pickle_output(value: Any, format_version: int) -> OutputPickler:
    pickler = _pickle_object(
        value, functools.partial(OutputPickler, format_version, None), _create_linker()
    )
    if pickler.unverified_name:
        output_stability.mark_unverified(pickler.unverified_name)
    if pickler.has_source_path:
        output_stability.check_source_paths(pickler.object_types)
    return pickler


def _create_linker() -> OutputLinker | None:
    table = find_constant_table()
    return OutputLinker(table) if table else None


@functools.cache
def _import_array_pickler() -> Any:
    from caravel.serialization.memory.plain_arrays import pickle_plain_array  # It imports NumPy.

    return pickle_plain_array


@functools.cache
def import_array_parts() -> Any:
    return importlib.import_module("caravel.serialization.parts.array_parts")  # It imports NumPy.


def _pickle_object(
    value: Any,
    create_pickler: Callable[[bool], _PicklerT],
    linker: OutputLinker | None = None,
    aliases: Any = None,
) -> _PicklerT:
    for flattens_mutable_items in (True, False):
        pickler = create_pickler(flattens_mutable_items)
        pickler.aliases, pickler.linker = aliases, linker
        try:
            pickler.dump(value)
            break
        except SharedContainerError:
            continue
    if linker is not None and linker.splits_shared_objects(value):
        linker.is_enabled = False
        return _pickle_object(value, create_pickler, linker)
    if aliases := pickler.find_aliases():
        return _pickle_object(value, create_pickler, linker, aliases)
    if pickler.references is None:
        output_stability.check_objects(pickler.object_types, pickler.definitions)
        output_stability.has_globals |= pickler.has_globals
        if pickler.set_sorter.has_ties:
            output_stability.mark_unverified("a set of objects")
        # A cache inside a library's object may count as a change of the state in one execution.
        if linker is not None and linker.is_state_unchanged is not None:
            output_stability.mark_unverified("a global object or function")
    return pickler


def build_segments(chunks: list[bytes], buffers: list[memoryview]) -> Segments:
    if not buffers:
        return [_PICKLE_FORMAT + chunks[0], *chunks[1:]]
    pickle_size = sum(map(len, chunks))
    header = _BUFFERS_HEADER.pack(_BUFFERS_FORMAT, len(buffers), pickle_size)
    header += struct.pack(f"<{len(buffers)}Q", *map(len, buffers))
    segments: Segments = [header + chunks[0], *chunks[1:]]
    offset = len(header) + pickle_size
    for buffer in buffers:
        if padding_size := -offset % BUFFER_ALIGNMENT:
            segments.append(bytes(padding_size))
        segments.append(buffer)
        offset += padding_size + len(buffer)
    return segments


def compute_segments_digest(segments: Segments) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        hasher.update(segment)
    return hasher.digest()


def load_pickle(data: bytes | memoryview, buffers: list[Any], is_shared: bool = False) -> Any:
    """Load the joined `chunks` and the `buffers` of a `CanonicalPickler`."""
    unpickler = _CanonicalUnpickler(io.BytesIO(data), buffers=buffers)
    value = unpickler.load()
    if is_shared:
        mark_shared_generators(unpickler.memo.copy().values())
    return value


def is_plain_value(data: bytes) -> bool:
    """True only if `data` has nothing but scalars and built-in containers."""
    value_format = data[:1]
    if value_format == _PICKLE_FORMAT:
        return _GLOBAL_OPCODE.search(data) is None
    return value_format in (BYTES_FORMAT, SCALAR_FORMAT)


def is_aligned_bytes(data: memoryview) -> bool:
    return data[:1] == _ALIGNED_BYTES_FORMAT


def deserialize_value(data: memoryview | bytes, is_shared: bool = False) -> Any:
    """Load a value. Arrays are writable: they alias `data`, or copy it if it is read-only.

    `is_shared` says that it is an input of the running task and of others.
    """
    value_format = data[:1]
    if value_format == SCALAR_FORMAT:
        return pickle.loads(data[1:])
    if value_format == ARRAY_FORMAT:
        return import_array_parts().load_array(data)
    if value_format == BYTES_FORMAT:
        return bytes(data[1:])
    if value_format == _PICKLE_FORMAT:
        return load_and_release_items(load_pickle, data[1:], [], is_shared)
    if value_format == _ALIGNED_BYTES_FORMAT:
        return bytes(memoryview(data)[BUFFER_ALIGNMENT:-1])
    if value_format == PARTS_FORMAT:
        return load_parts(data, functools.partial(deserialize_value, is_shared=is_shared))
    if value_format != _BUFFERS_FORMAT:
        raise IncompatibleVersionError(
            f"value_format={bytes(value_format)!r} is unknown; use the cluster's Caravel version"
        )
    pickle_data, views = _split_buffers(memoryview(data))
    buffers = [bytearray(view) if view.readonly else view for view in views]
    return load_and_release_items(load_pickle, pickle_data, buffers, is_shared)


def load_parts(data: memoryview | bytes, load_part: Callable[[memoryview], Any]) -> Any:
    kind, parts = list_parts(data)
    if kind == OBJECT_KIND:
        return load_part(parts[0])
    items = list(map(load_part, parts))
    if kind == DICT_KIND:
        return dict(zip(items.pop(), items, strict=True))
    return items if kind == LIST_KIND else tuple(items)


def split_value(data: memoryview | bytes) -> tuple[memoryview, list[memoryview]] | None:
    """Return the pickle of a value and its buffers, or None if it is not one pickle."""
    view = memoryview(data)
    if view[:1] == _BUFFERS_FORMAT:
        return _split_buffers(view)
    return (view[1:], []) if view[:1] in (SCALAR_FORMAT, _PICKLE_FORMAT) else None


def _split_buffers(view: memoryview) -> tuple[memoryview, list[memoryview]]:
    _, buffer_count, pickle_size = _BUFFERS_HEADER.unpack_from(view)
    sizes_format = f"<{buffer_count}Q"
    offset = _BUFFERS_HEADER.size + struct.calcsize(sizes_format) + pickle_size
    pickle_data, buffers = view[offset - pickle_size : offset], []
    for size in struct.unpack_from(sizes_format, view, _BUFFERS_HEADER.size):
        offset += -offset % BUFFER_ALIGNMENT
        buffers.append(view[offset : offset + size])
        offset += size
    return pickle_data, buffers
