"""Files that only their owner can read."""

import ctypes
import os
import tempfile
from pathlib import Path
from typing import BinaryIO

from caravel.system.file_system import open_without_symlink, sync_path

_AT_FDCWD = -100
_RENAME_EXCHANGE = 2


def get_staging_path(path: Path) -> Path:
    """Return the file that, if it exists, is exchanged with `path` at each write."""
    path = path.resolve()
    return path.with_name(f".{path.name}.staging")


def read_private_text(path: Path) -> str:
    """Read `path` as UTF-8. The second write after its opening can truncate the open file."""
    text = path.read_text(encoding="utf-8-sig")
    while path.is_file() and (next_text := path.read_text(encoding="utf-8-sig")) != text:
        text = next_text
    return text


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` with `content` atomically and durably, with mode 0600 and the same owner."""
    path = path.resolve()  # A symbolic link stays one.
    if path.exists() and get_staging_path(path).is_file():
        _exchange_content(path, content)
        return
    file_descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(file_descriptor, "wb") as file:
            _write_replacement(file, path, content)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_path(path.parent)


def _write_replacement(file: BinaryIO, path: Path, content: bytes) -> None:
    os.fchmod(file.fileno(), 0o600)
    if path.exists():
        # After an edit with sudo, the nodes' account must still be able to read the file.
        os.fchown(file.fileno(), path.stat().st_uid, -1)
    file.write(content)
    file.flush()
    os.fsync(file.fileno())


def _exchange_content(path: Path, content: bytes) -> None:
    """Unlike a rename, an exchange keeps the mounts that hide both files from task code."""
    import fcntl  # Clients import this module, and Windows has no `fcntl`.

    staging_path = get_staging_path(path)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(directory_descriptor, fcntl.LOCK_EX)
        with open(staging_path, "wb", opener=open_without_symlink) as file:
            _write_replacement(file, path, content)
        names = (_AT_FDCWD, bytes(staging_path), _AT_FDCWD, bytes(path))
        if ctypes.CDLL(None).renameat2(*names, _RENAME_EXCHANGE) != 0:
            os.replace(staging_path, path)  # NFS has no exchange.
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)
