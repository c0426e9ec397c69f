"""Verifies that a path gives the same file as in the process that opened it."""

import os
from collections.abc import Callable
from typing import Any, NamedTuple

from caravel.protocol.errors import SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.stored_names import keep_stored_names

_SAMPLE_COUNT = 16
_SAMPLE_SIZE = 4096


class FileIdentity(NamedTuple):
    """Stored pickles have these fields."""

    inode: int
    size: int
    sample_digest: bytes

    def verify_file(self, path: str) -> None:
        """Accept the same file, also if it was modified in place, and a copy on another disk."""
        if os.stat(path).st_ino != self.inode and read_identity(path)[1:] != self[1:]:
            raise OSError(
                f"{path=} is not the file that was open when the dataset was sent; it has been "
                "replaced, or this machine has another file there; load the data before you send "
                "or return it"
            )


class VerifyingOpener(NamedTuple):
    """The opener of a library's file manager. Stored pickles have these fields."""

    opener: Callable[..., Any]
    identity: FileIdentity | None  # None if no path names the file.
    file_path: str | None = None  # Set if the opener takes the name of a subdataset.

    def __call__(self, path: Any, *args: Any, **kwargs: Any) -> Any:
        if self.identity is None:
            raise SerializationError(
                f"{describe_missing_file(path)}; load the data before you send it, or open it again"
            )
        self.identity.verify_file(self.file_path or os.fspath(path))
        return self.opener(path, *args, **kwargs)


def describe_missing_file(name: object) -> str:
    return f"the dataset's file has been replaced or removed since it was opened as {name!r}"


def read_identity(path: str) -> FileIdentity:
    with open(path, "rb", buffering=0) as file:
        status, samples = os.fstat(file.fileno()), []
        for index in range(_SAMPLE_COUNT + 1):
            file.seek(max(status.st_size - _SAMPLE_SIZE, 0) * index // _SAMPLE_COUNT)
            samples.append(file.read(_SAMPLE_SIZE))
    return FileIdentity(status.st_ino, status.st_size, compute_digest(b"".join(samples)))


keep_stored_names(__name__)
