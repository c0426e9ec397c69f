"""Fingerprints of objects whose state is not only references to other Python objects."""

import ctypes
import io
import pickle
import sys
from typing import Any

import cloudpickle

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.adapters.registry import describe_class, has_trait, list_active_adapters
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.task_state.buffers import (
    MIN_TRACKED_SIZE,
    ArrayMonitor,
    get_array_monitor,
)


class _TensorPickler(pickle.Pickler):
    """A tensor's own pickle omits gradients and hooks. A hook may be unpicklable."""

    def reducer_override(self, value: Any) -> Any:
        cls: type = type(value)
        if cls is Reduction:
            return value.reduction
        tensors = describe_class(cls).tensors
        return tensors.reduce_for_comparison(value) if tensors else NotImplemented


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
        self._fields_size = (
            cls.__basicsize__ - object.__basicsize__ if has_trait(cls, "view") else 0
        )
        self._fields: bytes | None = None
        self._digest: bytes | None = None
        has_tensors = any(adapter.tensors for adapter in list_active_adapters())
        self._pickler_class: Any = _TensorPickler if has_tensors else pickle.Pickler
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


def _monitor_buffer(buffer: memoryview) -> ArrayMonitor | memoryview:
    if len(buffer) < MIN_TRACKED_SIZE or (numpy := sys.modules.get("numpy")) is None:
        return buffer
    return get_array_monitor(numpy.frombuffer(buffer, "u1"))
