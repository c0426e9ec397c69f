"""Fingerprints of objects whose state is not only references to other Python objects."""

import ctypes
import functools
import io
import pickle
import sys
from typing import Any

import cloudpickle

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.task_state.buffers import (
    MIN_TRACKED_SIZE,
    ArrayMonitor,
    get_array_monitor,
)
from caravel.serialization.tensors import TensorReducer, is_torch_type
from caravel.serialization.user_classes.classes import has_base_class

_VIEW_BASE_CLASSES = frozenset(
    {("pyarrow", name) for name in ("Array", "ChunkedArray", "_Tabular", "Buffer", "Tensor")}
    | {("pyarrow", name) for name in ("Dataset", "DataType", "Schema", "Field", "Scalar")}
    | {("sklearn", "Tree")}
)


class _TensorPickler(pickle.Pickler):
    """PyTorch's own pickle omits gradients and hooks. A hook may be unpicklable."""

    def reducer_override(self, value: Any) -> Any:
        cls: type = type(value)
        if cls is Reduction:
            return value.reduction
        return TensorReducer(None, id).reduce_value(value) if is_torch_type(cls) else NotImplemented


class _TensorCloudPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        reduction = _TensorPickler.reducer_override(self, value)
        return super().reducer_override(value) if reduction is NotImplemented else reduction


class PickleMonitor:
    """Compares the pickle of `value`. Its large buffers are read only if they were written."""

    def __init__(self, value: object) -> None:
        self._value = value
        cls: Any = type(value)
        # While the fields of such an object are unchanged, so is all of its pickle but the buffers.
        self._fields_size = cls.__basicsize__ - object.__basicsize__ if _is_view_type(cls) else 0
        self._fields: bytes | None = None
        self._digest: bytes | None = None
        self._pickler_class: Any = _TensorPickler if "torch" in sys.modules else pickle.Pickler
        self._buffers: list[ArrayMonitor | memoryview] = []
        self.is_picklable = self._pickle_value() is not None
        if not self.is_picklable:
            self._pickler_class = _TensorCloudPickler
            self.is_picklable = self._pickle_value() is not None

    def compute_fingerprint(self) -> object:
        fields = ctypes.string_at(id(self._value) + object.__basicsize__, self._fields_size)
        if not fields or fields != self._fields:
            self._fields, self._digest = fields, self._pickle_value()
        return self._digest, [
            item.compute_digest() if isinstance(item, ArrayMonitor) else compute_digest(item)
            for item in self._buffers
        ]

    def _pickle_value(self) -> bytes | None:
        buffers: list[pickle.PickleBuffer] = []
        try:
            file = io.BytesIO()
            pickler = self._pickler_class(file, PICKLE_PROTOCOL, buffer_callback=buffers.append)
            pickler.dump(self._value)
            self._buffers = [_monitor_buffer(item.raw()) for item in buffers]
        except Exception:
            self._buffers = []
            return None
        return compute_digest(file.getbuffer())


@functools.lru_cache(1024)
def _is_view_type(cls: type) -> bool:
    return has_base_class(cls, _VIEW_BASE_CLASSES)


def _monitor_buffer(buffer: memoryview) -> ArrayMonitor | memoryview:
    if len(buffer) < MIN_TRACKED_SIZE or (numpy := sys.modules.get("numpy")) is None:
        return buffer
    return get_array_monitor(numpy.frombuffer(buffer, "u1"))
