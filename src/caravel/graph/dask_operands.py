"""Recognizes the functions and arguments of Dask tasks that assume one process or one machine."""

import enum
import functools
import os
import types
from typing import Any

from caravel.graph.dask_partitions import PersistedPartition, remove_xarray_graphs
from caravel.graph.dask_zarr import get_array_location
from caravel.serialization.canonical import NUMBER_TYPES
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import serialize_value


class OperandKind(enum.Enum):
    APPEND = enum.auto()  # A second execution would write its rows twice.
    STORE = enum.auto()  # The function of `dask.array.store`.
    OPEN_FILE = enum.auto()  # A netCDF file that the client has open for writing.
    PROCESS_LOCAL = enum.auto()  # Another process cannot have an equivalent.
    SHUFFLE_WRITE = enum.auto()
    SHUFFLE_READ = enum.auto()


_FUNCTION_KINDS = {
    "dask.array.core.load_store_chunk": OperandKind.STORE,
    "dask.bag.core.collect": OperandKind.SHUFFLE_READ,
    "dask.bag.core.partition": OperandKind.SHUFFLE_WRITE,
    "dask.dataframe.dask_expr._shuffle.DiskShuffle._shuffle_group": OperandKind.SHUFFLE_WRITE,
    "dask.dataframe.io.hdf._pd_to_hdf": OperandKind.APPEND,
    "dask.dataframe.io.sql._to_sql_chunk": OperandKind.APPEND,
    "dask.dataframe.shuffle.collect": OperandKind.SHUFFLE_READ,
}
_NETCDF_STORE_NAMES = frozenset({"H5NetCDFStore", "NetCDF4DataStore", "ScipyDataStore"})
# A function that cannot be sent is an error, since it would move a whole layer to the client.
_UNTESTED_TYPES = NUMBER_TYPES | {str, bytes, slice, types.FunctionType, PersistedPartition}


class OperandClassifier:
    def __init__(self, tests_pickling: bool = False) -> None:
        self._tests_pickling = tests_pickling
        # Each entry holds its object, so that the `id` is not reused.
        self._kinds: dict[int, tuple[OperandKind | None, object]] = {}

    def get_kind(self, operand: Any) -> OperandKind | None:
        if (entry := self._kinds.get(id(operand))) is None:
            entry = self._kinds[id(operand)] = self._classify_operand(operand), operand
        return entry[0]

    def _classify_operand(self, operand: Any) -> OperandKind | None:
        if is_fsspec_file(operand) and ("a" in operand.mode or "x" in operand.mode):
            return OperandKind.APPEND
        if callable(operand) and (kind := _FUNCTION_KINDS.get(get_qualified_name(operand))):
            return kind
        if type(operand).__name__ in _NETCDF_STORE_NAMES:
            return OperandKind.OPEN_FILE
        if _is_memory_file_array(operand) or (self._tests_pickling and not _can_pickle(operand)):
            return OperandKind.PROCESS_LOCAL
        return None


def is_fsspec_file(value: object) -> bool:
    return type(value).__name__ == "OpenFile" and type(value).__module__.startswith("fsspec.")


def is_orc_writer(function: object) -> bool:
    return get_qualified_name(function).endswith("ORCEngine.write_partition")


def find_output_directory(function: Any, values: list[Any]) -> str | None:
    """Return the directory of the client's machine into which a call writes a partition."""
    function_name = get_qualified_name(function)
    directory = file_system = None
    if function_name == "numpy.save" and values and type(values[0]) is str:
        directory = os.path.dirname(os.path.abspath(values[0]))
    elif _FUNCTION_KINDS.get(function_name) is OperandKind.STORE:
        if type(values[1]).__module__.startswith("zarr"):
            directory = get_array_location(values[1])
    elif is_orc_writer(function):
        directory, file_system = values[1:3]
    else:
        for operand in function, *values:
            if type(operand).__name__ == "ToParquetFunctionWrapper":
                directory, file_system = operand.path, operand.fs
            elif is_fsspec_file(operand) and "w" in operand.mode:
                directory, file_system = os.path.dirname(operand.path), operand.fs
    is_local = file_system is None or type(file_system).__name__ == "LocalFileSystem"
    if not isinstance(directory, str) or not is_local or not os.path.isdir(directory):
        return None
    return os.path.abspath(directory)


def get_qualified_name(function: Any) -> str:
    if type(function) is functools.partial:
        function = function.func
    return f"{getattr(function, '__module__', '')}.{getattr(function, '__qualname__', '')}"


def _is_memory_file_array(array: Any) -> bool:
    """These pickle, but as a path or a class that only their own process has."""
    while str(type(array).__module__).startswith(("xarray.core.indexing", "xarray.coding")):
        array = getattr(array, "array", None)
    if type(array).__name__ == "ScipyArrayWrapper":
        return type(array.datastore._manager).__name__ == "DummyFileManager"
    if type(array).__name__ != "RasterioArrayWrapper" or not hasattr(array, "manager"):
        return False
    return "/vsimem/" in str(array.manager._args)


def _can_pickle(value: object) -> bool:
    if type(value) not in _UNTESTED_TYPES:
        try:
            serialize_value(remove_xarray_graphs(value), ReferenceCollector())
        except Exception:
            return False
    return True
