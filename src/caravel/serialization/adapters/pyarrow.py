"""Arrow: unused capacity, buffers on the memory of NumPy arrays, and open writers."""

import importlib
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import (
    AllowedGlobals,
    BufferKey,
    LibraryAdapter,
    WriterType,
)
from caravel.serialization.adapters.pyarrow_writers import ArrowWriters

_BUFFER_CLASS_NAMES = frozenset({"Array", "Buffer", "ChunkedArray", "RecordBatch", "Table"})


def _is_buffer_type(cls: type) -> bool:
    return cls.__module__ == "pyarrow.lib" and any(
        base.__name__ in _BUFFER_CLASS_NAMES for base in cls.__mro__
    )


def _reduce_arrow_array(array: Any) -> Any:
    """Arrow pickles whole buffers, with their uninitialized capacity."""
    pyarrow = sys.modules["pyarrow"]
    try:
        if array.get_total_buffer_size() <= array.nbytes:
            return NotImplemented
        return pyarrow.concat_arrays([array]).__reduce__()
    except pyarrow.ArrowException:  # Some types support neither operation.
        return NotImplemented


def _clear_null_slots(pickler: Any, array: Any) -> Any:
    """Their bytes are no part of the value, and may come from below the mask of an input."""
    pyarrow = sys.modules["pyarrow"]
    is_output = pickler.format_version and pickler.references is None
    if not (is_output and isinstance(array, pyarrow.Array) and array.null_count):
        return NotImplemented
    types = pyarrow.types
    if types.is_null(array.type) or not types.is_primitive(array.type) or array.type.bit_width > 64:
        return NotImplemented
    if array.type == pyarrow.bool_():
        values = array.fill_null(False)
    else:
        values = array.view(f"uint{array.type.bit_width}").fill_null(0)
    parts = (pyarrow.concat_arrays([item]) for item in (array.is_valid(), values))
    buffers = [part.buffers()[1] for part in parts]
    return pyarrow.Array.from_buffers(
        array.type, len(array), buffers, array.null_count
    ).__reduce__()


def build_arrow_buffer(base: Any, offset: int, size: int) -> Any:
    data = base.ravel("K").view("u1")[offset : offset + size]
    return importlib.import_module("pyarrow").py_buffer(data)


def _list_buffers(value: Any) -> list[Any]:
    if hasattr(value, "buffers"):
        return list(filter(None, value.buffers()))
    if (parts := getattr(value, "chunks", getattr(value, "columns", None))) is None:
        return [value]
    return [buffer for part in parts for buffer in _list_buffers(part)]


def _describe_buffer(value: Any) -> BufferKey | None:
    is_buffer = type(value).__name__ == "Buffer" and _is_buffer_type(type(value))
    return (build_arrow_buffer, value.address, value.size) if is_buffer else None


def _restore_arrow_array(function: Callable[..., Any], data: Any) -> Any:
    (array := function(data)).validate(full=True)
    return array


ADAPTER = LibraryAdapter(
    stable_reducers={"pyarrow.lib:Array": _reduce_arrow_array},
    stable_reducers_0_4={"pyarrow.lib:Array": _reduce_arrow_array},
    stable_classes=True,
    reduce_output=_clear_null_slots,
    traits={
        "view": [
            *("Array", "Buffer", "ChunkedArray", "DataType", "Dataset"),
            *("Field", "Scalar", "Schema", "Tensor", "_Tabular"),
        ]
    },
    is_buffer_type=_is_buffer_type,
    list_buffers=_list_buffers,
    describe_buffer=_describe_buffer,
    listed_calls=r"set_(cpu|io_thread)_count",
    writer_types=[
        WriterType("close", "pyarrow.parquet", "ParquetWriter", lambda writer: writer.is_open),
        WriterType("close", "pyarrow.orc", "ORCWriter", lambda writer: writer.is_open),
    ],
    write_out_descriptors=ArrowWriters().write_out,
    allowed_globals=AllowedGlobals(
        data_names=(
            "_reconstruct_record_batch _reconstruct_table binary chunked_array decimal128 "
            "decimal256 dictionary duration field large_list list_ map_ py_buffer scalar schema "
            "struct time32 time64 timestamp type_for_alias caravel.build_arrow_buffer"
        ),
        guards={"_restore_array": _restore_arrow_array},
    ),
)

keep_stored_names(__name__)
