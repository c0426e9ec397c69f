"""Recognizes the functions and arguments of Dask tasks that assume one process or one machine."""

import enum
import functools
import os
import types
from typing import Any, NamedTuple

from caravel.graph.dask_adapter.locations import (
    Location,
    is_instance,
    locate_local_path,
    locate_path,
)
from caravel.graph.dask_adapter.partitions import PersistedPartition, remove_xarray_graphs
from caravel.serialization.adapters.xarray import get_array_manager, is_file_replaced
from caravel.serialization.pickling.canonical import NUMBER_TYPES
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
        if _is_client_file_array(operand) or (self._tests_pickling and not _can_pickle(operand)):
            return OperandKind.PROCESS_LOCAL
        return None


def is_fsspec_file(value: Any) -> bool:
    return is_instance(value, "fsspec.core", "OpenFile")


def is_orc_writer(function: object) -> bool:
    return get_qualified_name(function).endswith("ORCEngine.write_partition")


class FileWrite(NamedTuple):
    """A call that writes a partition to a file, or to files of its choice in a directory."""

    location: Location | None  # None if only this process can write there.
    is_directory: bool
    file_system: Any = None

    def get_local_directory(self) -> str | None:
        if self.location is None or not self.location.is_local:
            return None
        return self.location.path if self.is_directory else os.path.dirname(self.location.path)

    def is_shared(self) -> bool:
        """Whether a worker can verify that it writes to the client's storage."""
        directory = self.get_local_directory()
        return self.location is not None and (directory is None or os.path.isdir(directory))


def is_writer_operand(operand: Any) -> bool:
    if is_fsspec_file(operand):
        return "w" in operand.mode
    return is_parquet_writer(operand) or (
        callable(operand)
        and (get_qualified_name(operand) == "numpy.save" or is_orc_writer(operand))
    )


def is_parquet_writer(operand: object) -> bool:
    return is_instance(operand, "dask.dataframe.io.parquet.core", "ToParquetFunctionWrapper")


def find_file_write(function: Any, values: list[Any]) -> FileWrite | None:
    if get_qualified_name(function) == "numpy.save" and values and type(values[0]) is str:
        return FileWrite(locate_local_path(values[0]), False)
    if is_orc_writer(function):
        return FileWrite(locate_path(values[2], values[1]), True, values[2])
    for operand in function, *values:
        is_directory = is_parquet_writer(operand)
        if is_directory or (is_fsspec_file(operand) and "w" in operand.mode):
            return FileWrite(locate_path(operand.fs, operand.path), is_directory, operand.fs)
    return None


def get_qualified_name(function: Any) -> str:
    if type(function) is functools.partial:
        function = function.func
    return f"{getattr(function, '__module__', '')}.{getattr(function, '__qualname__', '')}"


def _is_client_file_array(array: Any) -> bool:
    """These pickle, but as a path or a class that gives their file only in their own process."""
    while str(type(array).__module__).startswith(("xarray.core.indexing", "xarray.coding")):
        array = getattr(array, "array", None)
    if not is_instance(array, "xarray.backends", "BackendArray"):
        return False
    manager = get_array_manager(array)
    if type(array).__name__ == "ScipyArrayWrapper" and type(manager).__name__ == "DummyFileManager":
        return True
    return "/vsimem/" in str(getattr(manager, "_args", ())) or is_file_replaced(manager)


def _can_pickle(value: object) -> bool:
    if type(value) not in _UNTESTED_TYPES:
        try:
            serialize_value(remove_xarray_graphs(value), ReferenceCollector())
        except Exception:
            return False
    return True
