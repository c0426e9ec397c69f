"""Reference-counted storage for one object: an arena extent or a spill file."""

import mmap
import os
from collections.abc import Callable

from caravel.system.file_system import open_without_symlink


class Buffer:
    """`size` bytes: the whole spill file `path` if that is set, else the arena at `offset`.

    Its creator holds the first reference. The storage is reused after the last `release`.
    """

    __slots__ = (
        "_on_free",
        "_reference_count",
        "_view",
        "offset",
        "path",
        "size",
    )

    def __init__(
        self,
        size: int,
        on_free: Callable[["Buffer"], None],
        *,
        offset: int = 0,
        view: memoryview | None = None,
        path: str | None = None,
    ) -> None:
        self.size = size
        self.offset = offset
        self.path = path
        self._view = view
        self._on_free = on_free
        self._reference_count = 1

    def retain(self) -> None:
        self._reference_count += 1

    def release(self) -> None:
        self._reference_count -= 1
        if not self._reference_count:
            self._on_free(self)

    def truncate(self, size: int) -> None:
        """Only for an arena extent, whose allocator frees the remainder."""
        assert self._view is not None and size <= self.size
        self.size, self._view = size, self._view[:size]

    def map_view(self) -> memoryview:
        """Return a shared, writable view. A spill file stays mapped until the view is dropped."""
        if self._view is not None:
            return self._view
        assert self.path is not None
        with open(self.path, "r+b", buffering=0, opener=open_without_symlink) as file:
            return memoryview(mmap.mmap(file.fileno(), self.size))

    def read_range(self, start: int, size: int) -> bytes:
        """Return a copy of a range. A damaged spill file raises `OSError`, not SIGBUS."""
        if self.path is None:
            return bytes(self.map_view()[start : start + size])
        with open(self.path, "rb", buffering=0, opener=open_without_symlink) as file:
            data = os.pread(file.fileno(), size, start)
        if len(data) < size:
            raise OSError(f"spill file path={self.path} is shorter than size={self.size}")
        return data
