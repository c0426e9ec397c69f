"""Complete and durable writes. Every function blocks."""

import os


def write_fully(descriptor: int, data: bytes | memoryview, offset: int) -> None:
    view = memoryview(data)
    while view:
        size = os.pwrite(descriptor, view, offset)
        view, offset = view[size:], offset + size


def open_without_symlink(path: str, flags: int) -> int:
    """An `opener` for a path that task code could replace with a link to a file hidden from it."""
    return os.open(path, flags | os.O_NOFOLLOW, 0o600)


def sync_path(path: os.PathLike[str]) -> None:
    """Make a file's contents or a directory's entries durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
