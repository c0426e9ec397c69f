"""Tells a copy of a replica's directory from the original, and from a directory that was moved."""

import os
from contextlib import suppress
from pathlib import Path

from caravel.protocol.errors import ConfigurationError

# A random token, then the path at which the replica last started.
ORIGIN_FILE_NAME = "origin.v1"
_TOKEN_SIZE = 16


def _read_origin(directory: Path) -> bytes:
    with suppress(OSError, ValueError):  # A corrupt path can contain a null byte.
        return (directory / ORIGIN_FILE_NAME).read_bytes()
    return b""


def find_original_directory(directory: Path) -> Path | None:
    """Return the directory of the same replica from which `directory` was copied, if it exists."""
    origin = _read_origin(directory)
    path = Path(os.fsdecode(origin[_TOKEN_SIZE:]))
    is_same_replica = path.name == directory.resolve().name and _read_origin(path) == origin
    return path if is_same_replica and not path.samefile(directory) else None


def claim_directory(directory: Path) -> None:
    """Record that the replica runs in `directory`, or raise if that is a copy."""
    if (original := find_original_directory(directory)) is not None:
        raise ConfigurationError(
            f"directory={directory} is a copy of {original}, and would serve that cluster's users; "
            "to move the replica, rename or delete the original; to open a copy of a whole "
            "cluster directory as a separate cluster, use `caravel up`"
        )
    path = os.fsencode(directory.resolve())
    if _read_origin(directory)[_TOKEN_SIZE:] != path:
        (directory / ORIGIN_FILE_NAME).write_bytes(os.urandom(_TOKEN_SIZE) + path)
