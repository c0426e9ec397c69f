"""Detects changes that other processes make to a replica's blob files, with inotify(7)."""

import contextlib
import ctypes
import os
import struct
import threading
from collections import Counter
from collections.abc import Collection, Iterator
from pathlib import Path

IN_MOVED_TO = 0x80
IN_DELETE = 0x200
_IN_MODIFY = 0x2
_IN_ATTRIB = 0x4
_IN_CLOSE_WRITE = 0x8
_IN_MOVED_FROM = 0x40
# The replica writes its table all the time, but never closes it.
_ROOT_MASK = _IN_CLOSE_WRITE | _IN_MOVED_FROM | IN_MOVED_TO | IN_DELETE
_PARTITION_MASK = _ROOT_MASK | _IN_MODIFY | _IN_ATTRIB
_EVENT_HEADER = struct.Struct("iIII")
_READ_SIZE = 65536

_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, path: Path) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(
            error_number,
            f"cannot watch path={path}: {os.strerror(error_number)}; check the sysctl limits "
            "fs.inotify.max_user_instances and fs.inotify.max_user_watches",
        )
    return result


class ChangeWatcher:
    """Thread-safe. The kernel queues an event before the call that caused it returns."""

    def __init__(self, root: Path, root_names: Collection[str], partitions: list[Path]) -> None:
        self._root = root
        self._root_names = {*root_names, *(partition.name for partition in partitions)}
        self._partitions = partitions
        self._descriptor: int | None = None
        self._root_watch = -1
        self._root_status: os.stat_result | None = None  # None while not watching.
        self._expected_events = Counter[tuple[int, str]]()
        self._active_events = Counter[tuple[int, str]]()  # Those whose call has not returned.
        self._lock = threading.Lock()

    def start_watching(self) -> None:
        """Watch the current directories, and discard the events so far."""
        with self._lock:
            self._root_status = None
            if self._descriptor is None:
                flags = os.O_NONBLOCK | os.O_CLOEXEC
                self._descriptor = _check_result(_libc.inotify_init1(flags), self._root)
        root_status = self._root.stat()
        self._root_watch = self._add_watch(self._root, _ROOT_MASK)
        for partition in self._partitions:
            self._add_watch(partition, _PARTITION_MASK)
        with self._lock:
            self._count_unexpected_events()
            self._expected_events.clear()
            self._root_status = root_status

    def close(self) -> None:
        with self._lock:
            if self._descriptor is not None:
                os.close(self._descriptor)
            self._descriptor = self._root_status = None

    @contextlib.contextmanager
    def expect_event(self, mask: int, path: Path) -> Iterator[None]:
        """Wrap this process's own rename to `path`, or its deletion of `path`."""
        with self._lock:
            self._expected_events[mask, path.name] += 1
            self._active_events[mask, path.name] += 1
        try:
            yield
        except OSError:
            with self._lock:
                self._remove_expected_event(mask, path.name)
            raise
        finally:
            with self._lock:
                self._active_events -= Counter([(mask, path.name)])

    def detect_change(self) -> bool:
        """Return True for the first change by another process since `start_watching`."""
        with self._lock:
            if self._root_status is None:
                self._expected_events.clear()
                return False
            with contextlib.suppress(OSError):
                # No event reports a rename of an ancestor, or a mount on one.
                is_same_root = os.path.samestat(self._root_status, self._root.stat())
                if is_same_root and not self._count_unexpected_events():
                    # The kernel merges equal events. A leftover one would hide a foreign change.
                    self._expected_events &= self._active_events
                    return False
            self._root_status = None
            return True

    def _add_watch(self, path: Path, mask: int) -> int:
        return _check_result(_libc.inotify_add_watch(self._descriptor, bytes(path), mask), path)

    def _count_unexpected_events(self) -> int:
        """A queue overflow and an unmount are events too."""
        return sum(
            name in self._root_names
            if watch == self._root_watch
            else not self._remove_expected_event(mask, name)
            for watch, mask, name in self._read_events()
        )

    def _remove_expected_event(self, mask: int, name: str) -> bool:
        count = self._expected_events.pop((mask, name), 0)
        if count > 1:
            self._expected_events[mask, name] = count - 1
        return count > 0

    def _read_events(self) -> Iterator[tuple[int, int, str]]:
        with contextlib.suppress(BlockingIOError):
            while self._descriptor is not None:
                data, offset = os.read(self._descriptor, _READ_SIZE), 0
                while offset < len(data):
                    watch, mask, _, name_size = _EVENT_HEADER.unpack_from(data, offset)
                    offset += _EVENT_HEADER.size + name_size
                    yield watch, mask, os.fsdecode(data[offset - name_size : offset].rstrip(b"\0"))
