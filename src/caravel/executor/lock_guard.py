"""Refuses a task that relies on its copy of a global lock to update a file.

That copy excludes only the task's own threads. See journal/bugs/K20-global-lock.md.
"""

import os
import sys
from collections.abc import Sequence
from typing import Any

from caravel.protocol.errors import SerializationError

_FILE_LOCK_EVENTS = frozenset({"fcntl.flock", "fcntl.lockf", "os.lockf"})
_EVENTS = _FILE_LOCK_EVENTS | {"open", "os.rename"}
_CACHE_DIRECTORY_NAMES = frozenset({"__pycache__", ".cache"})  # All processes share them anyway.

_locks: Sequence[object] = ()  # Empty unless a guarded function is running.
_is_hook_added = False
_read_paths: set[str] = set()  # The existing files that the task has read under a lock.
_created_paths: set[str] = set()  # Those that it had not read before it wrote them from empty.
_updated_paths: list[str] = []


def start_lock_guard(locks: Sequence[object]) -> None:
    global _locks, _is_hook_added
    if not _is_hook_added:
        _is_hook_added = True
        sys.addaudithook(_audit_event)
    _read_paths.clear()
    _created_paths.clear()
    _updated_paths.clear()
    _locks = locks


def stop_lock_guard() -> None:
    global _locks
    _locks = ()


def check_locked_updates() -> None:
    """Raise for an update whose error the task has caught, or that no file lock has followed."""
    if _updated_paths:
        raise _build_error(_updated_paths[0])


def _audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    global _locks
    if event not in _EVENTS or not _locks:
        return
    if event in _FILE_LOCK_EVENTS:  # The task excludes other processes by itself.
        _locks = ()
        _updated_paths.clear()
    elif event == "open":
        _record_access(arguments[0], arguments[2])
    else:
        _record_access(arguments[1], os.O_WRONLY | os.O_TRUNC)


def _record_access(file: Any, flags: int) -> None:
    is_locked = any(repr(lock).startswith("<locked") for lock in _locks)  # By any thread.
    is_emptied = flags & (os.O_TRUNC | os.O_EXCL)
    if isinstance(file, int) or not (is_locked or is_emptied):
        return
    try:
        path = os.path.abspath(os.fsdecode(file))
        is_existing = os.path.isfile(path)
    except (OSError, SerializationError):  # This worker lacks the working directory.
        return
    if path in _created_paths or not _CACHE_DIRECTORY_NAMES.isdisjoint(path.split(os.sep)):
        return
    access_mode = flags & os.O_ACCMODE
    if path not in _read_paths:
        if is_emptied:
            _created_paths.add(path)
        elif access_mode != os.O_WRONLY and is_existing:
            _read_paths.add(path)
    if is_locked and access_mode != os.O_RDONLY and path in _read_paths:
        _updated_paths.append(path)
        if access_mode != os.O_RDWR or is_emptied:  # A file lock may follow the modes r+ and a+.
            raise _build_error(path)


def _build_error(path: str) -> SerializationError:
    return SerializationError(
        f"the task reads and then writes path={path!r} under a global lock, which excludes no "
        "other task, because each has its own copy; set max_concurrency=1 on the task, or write "
        "one file per task and combine them in a later task. If no other task writes that file "
        "meanwhile, create the lock inside the task"
    )
