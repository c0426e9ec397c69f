"""Complete and durable writes. Every function blocks."""

import errno
import os
import shutil
from collections.abc import Mapping
from pathlib import Path


def write_fully(descriptor: int, data: bytes | memoryview, offset: int) -> None:
    view = memoryview(data)
    while view:
        size = os.pwrite(descriptor, view, offset)
        view, offset = view[size:], offset + size


def open_without_symlink(path: str, flags: int) -> int:
    """An `opener` for a path that task code could replace with a link to a file hidden from it."""
    return os.open(path, flags | os.O_NOFOLLOW, 0o600)


def require_free_space(directory: Path, size: int) -> None:
    if (free_size := shutil.disk_usage(directory).free) < size:
        raise OSError(errno.ENOSPC, f"{directory} has {free_size=}, below the required {size=}")


def sync_path(path: os.PathLike[str]) -> None:
    """Make a file's contents or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def find_unlinked_file(open_files: Mapping[Path, os.stat_result]) -> Path | None:
    """Return a path that no longer names its open file. Writes to that file still succeed."""
    for path, status in open_files.items():
        try:
            if not os.path.samestat(status, path.stat()):
                return path
        except OSError:
            return path
    return None
