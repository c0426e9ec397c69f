"""The per-task lists of a large run, which nothing copies, traverses or frees in one step."""

import asyncio
import contextlib
import ctypes
from collections.abc import Iterator
from typing import Any, ClassVar, TypeVar

from caravel.protocol.time_slices import pause_if_due

T = TypeVar("T")

SEGMENT_LENGTH = 4096
_RELEASED_ITEM_COUNT = 16_384  # In one iteration of the event loop.
_FILLED_ITEM_COUNT = 1 << 18

_untrack_object = ctypes.PYFUNCTYPE(None, ctypes.py_object)(
    ("PyObject_GC_UnTrack", ctypes.pythonapi)
)


class TaskColumn(list[T]):
    """Its items must be immutable, and refer to nothing that could form a reference cycle."""

    __slots__ = ("saved_segments",)
    # If set, it frees the items of unreachable columns in steps.
    release_loop: ClassVar[asyncio.AbstractEventLoop | None] = None

    def __init__(self, item: Any = None, length: int = 0) -> None:
        # For each open `ColumnCapture`, the segments that have changed since, by segment index.
        self.saved_segments: list[dict[int, list[T]]] = []
        _untrack_object(self)  # Each full garbage collection would read every item.
        for start in range(0, length, _FILLED_ITEM_COUNT):
            self.extend([item] * min(_FILLED_ITEM_COUNT, length - start))
            pause_if_due()

    def __del__(self) -> None:
        if self and (loop := self.release_loop) is not None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._release_items, loop)

    def _release_items(self, loop: asyncio.AbstractEventLoop) -> None:
        _untrack_object(self)  # The interpreter tracks an object again for its finalizer.
        del self[-_RELEASED_ITEM_COUNT:]
        if self:
            loop.call_soon(self._release_items, loop)


class _CapturedColumn(TaskColumn[T]):
    """A column has this class only during a capture, so that other writes cost no Python call."""

    __slots__ = ()

    def __setitem__(self, index: Any, item: Any) -> None:
        segment_index = index % len(self) // SEGMENT_LENGTH
        for segments in self.saved_segments:
            if segment_index not in segments:
                segments[segment_index] = _copy_segment(self, segment_index)
        list.__setitem__(self, index, item)


def _copy_segment(column: list[T], segment_index: int) -> list[T]:
    return column[segment_index * SEGMENT_LENGTH : (segment_index + 1) * SEGMENT_LENGTH]


class ColumnCapture:
    """The present items of a column, by copy-on-write. A plain list must not change meanwhile."""

    def __init__(self, column: list[Any]) -> None:
        self._column, self._length = column, len(column)
        self._segments: dict[int, list[Any]] = {}
        if isinstance(column, TaskColumn):
            column.saved_segments.append(self._segments)
            column.__class__ = _CapturedColumn

    def iterate_segments(self) -> Iterator[list[Any]]:
        for segment_index, start in enumerate(range(0, self._length, SEGMENT_LENGTH)):
            items = self._segments.get(segment_index) or _copy_segment(self._column, segment_index)
            self._segments[segment_index] = []  # It need not be saved any more.
            yield items[: self._length - start]

    def close(self) -> None:
        if isinstance(column := self._column, TaskColumn):
            column.saved_segments = [x for x in column.saved_segments if x is not self._segments]
            if not column.saved_segments:
                column.__class__ = TaskColumn
