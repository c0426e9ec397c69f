"""The pickler of outputs and arguments: it has format versions, and records buffers' sources."""

import functools
import importlib
import pickle
import sys
from typing import Any

from caravel.serialization.library_objects import load_storage
from caravel.serialization.pickling.canonical import ValuePickler, import_arrays, wrap_buffer
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL, CodeReferences
from caravel.serialization.task_outputs.output_stability import (
    NULLABLE_ARRAY_NAMES,
    NULLABLE_DTYPE_NAMES,
)

_ENCODED_CLASS_NAMES = frozenset({"Variable", "Dataset"})  # Of xarray.


class OutputPickler(ValuePickler):
    """With `format_version` 0, its bytes are those of `ValuePickler`."""

    has_source_path = False
    has_dtype_cache = False

    def __init__(
        self, format_version: int, references: CodeReferences | None, flattens_mutable_items: bool
    ) -> None:
        super().__init__(references, flattens_mutable_items)
        self._format_version = format_version
        self.buffer_arrays: dict[int, Any] = {}  # By index in `buffers`.
        self.tensor_indices: list[int] = []  # Those of the storages of tensors.
        self.masked_arrays: list[tuple[Any, Any]] = []  # The pickled data of each, and its mask.

    def list_container_ids(self) -> set[int]:
        """Return the `id` of each list and dict, also of those that columns have replaced."""
        return self._encoder.pickled_ids | self._encoder.flattened_ids

    def _reduce_array(self, value: Any) -> Any:
        def wrap_array_buffer(data: memoryview) -> object:
            if type(wrapper := wrap_buffer(data)) is pickle.PickleBuffer:
                self.buffer_arrays[len(self.buffers)] = value  # No other buffer precedes it.
            return wrapper

        numpy = sys.modules["numpy"]
        if type(value) is numpy.ndarray:
            if self._format_version and not value.flags.forc:
                reduction = _import_array_views().reduce_overlapping_view(value, wrap_array_buffer)
                if reduction is not NotImplemented:
                    return reduction
            return import_arrays().reduce_array(value, wrap_array_buffer)
        reduction = import_arrays().reduce_array(value, wrap_array_buffer)
        masked_module = sys.modules.get("numpy.ma.core")
        is_masked = masked_module and isinstance(value, masked_module.MaskedArray)
        if is_masked and value is not numpy.ma.masked:
            has_parts = reduction is not NotImplemented
            self.masked_arrays.append(reduction[1][-4:-2] if has_parts else (value, value.mask))
        return reduction

    def _reduce_library_object(self, value: Any) -> Any:
        name = type(value).__name__
        if name in _ENCODED_CLASS_NAMES and type(value).__module__.startswith("xarray."):
            self.has_source_path |= "source" in (value._encoding or ())
        reduction = super()._reduce_library_object(value)
        is_storage = type(reduction) is tuple and reduction[0] is load_storage
        if (
            is_storage and reduction[1][-1] == "cpu"
        ):  # By default, GPU kernels are nondeterministic.
            self.tensor_indices.append(len(self.buffers))
        return reduction

    def _reduce_pandas_object(self, value: Any) -> Any:
        name = type(value).__name__
        if name in NULLABLE_ARRAY_NAMES:
            self.masked_arrays.append((value._data, value._mask))
        if name in NULLABLE_ARRAY_NAMES or name in NULLABLE_DTYPE_NAMES:
            # Their pickles have caches. That of a dtype is filled by all tasks of the process.
            if self._format_version:
                state = {key: item for key, item in vars(value).items() if key != "_cache"}
                return *value.__reduce_ex__(PICKLE_PROTOCOL)[:2], state or None
            self.has_dtype_cache = True
        return super()._reduce_pandas_object(value)


@functools.cache
def _import_array_views() -> Any:
    return importlib.import_module("caravel.serialization.memory.array_views")
