"""The pickler of outputs and arguments: it has format versions, and records buffers' sources."""

import functools
import importlib
import pickle
import sys
from typing import Any

from caravel.serialization.adapters.registry import ClassSupport
from caravel.serialization.pickling.canonical import ValuePickler, import_arrays, wrap_buffer
from caravel.serialization.pickling.pickler import CodeReferences


class OutputPickler(ValuePickler):
    """With `format_version` 0, its bytes are those of `ValuePickler`."""

    # Adapters set these.
    has_source_path = False
    unverified_name = ""

    def __init__(
        self, format_version: int, references: CodeReferences | None, flattens_mutable_items: bool
    ) -> None:
        super().__init__(references, flattens_mutable_items)
        self.format_version = format_version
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
            if self.format_version and not value.flags.forc:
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

    def _reduce_library_object(self, value: Any, support: ClassSupport) -> Any:
        reduce_output = support.adapter.reduce_output
        if reduce_output and (reduction := reduce_output(self, value)) is not NotImplemented:
            return reduction
        reduction = super()._reduce_library_object(value, support)
        if support.tensors and support.tensors.is_reproducible(reduction):
            self.tensor_indices.append(len(self.buffers))
        return reduction


@functools.cache
def _import_array_views() -> Any:
    return importlib.import_module("caravel.serialization.memory.array_views")
