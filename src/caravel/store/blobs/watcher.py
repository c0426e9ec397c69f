"""Detects changes that other processes make to a replica's blob files, with inotify(7)."""

import contextlib
import os
import threading
from collections import Counter
from collections.abc import Collection, Iterator
from pathlib import Path

from caravel.system import inotify

# The replica writes its table all the time, but never closes it.
_ROOT_MASK = (
    inotify.IN_CLOSE_WRITE | inotify.IN_MOVED_FROM | inotify.IN_MOVED_TO | inotify.IN_DELETE
)
_PARTITION_MASK = _ROOT_MASK | inotify.IN_MODIFY | inotify.IN_ATTRIB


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
                self._descriptor = inotify.create_instance(self._root)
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
        descriptor = -1 if self._descriptor is None else self._descriptor  # It may be closed.
        return inotify.add_watch(descriptor, path, mask)

    def _count_unexpected_events(self) -> int:
        """A queue overflow and an unmount are events too."""
        events = () if self._descriptor is None else inotify.read_events(self._descriptor)
        return sum(
            name in self._root_names
            if watch == self._root_watch
            else not self._remove_expected_event(mask, name)
            for watch, mask, name in events
        )

    def _remove_expected_event(self, mask: int, name: str) -> bool:
        count = self._expected_events.pop((mask, name), 0)
        if count > 1:
            self._expected_events[mask, name] = count - 1
        return count > 0
