"""The directory in which the workers of a machine share environments and resolutions.

An entry appears and disappears by one rename, so a killed process leaves files only in `staging`.
A shared flock(2) on an environment marks it as in use, and ends with its process.
"""

import concurrent.futures
import contextlib
import fcntl
import hashlib
import os
import platform
import shutil
import sysconfig
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import msgspec

from caravel.system.file_system import sync_path

# Modules below a directory of this name count as installed, not as the user's code.
SITE_DIRECTORY_NAME = "site-packages"
# As long as PyPI lets clients cache its pages.
RESOLUTION_LIFETIME_S = 600.0
_MANIFEST_NAME = "manifest.json"
_SYNC_THREAD_COUNT = 16
_BLOCK_SIZE = 512  # The unit of `st_blocks`.


class Manifest(msgspec.Struct, frozen=True):
    versions: str  # With their digests.
    size: int


def compute_entry_name(*content: object) -> str:
    """Machines of different kinds may share the directory, as on a network file system."""
    target = sysconfig.get_config_var("SOABI"), platform.libc_ver()
    return hashlib.sha256(msgspec.json.encode((target, content))).hexdigest()[:32]


class PackageCache:
    def __init__(self, directory: str, max_size: int) -> None:
        self._max_size = max_size
        self._environments = Path(directory, "environments")
        self._resolutions = Path(directory, "resolutions")
        self._staging = Path(directory, "staging")

    def get_site_directory(self, name: str) -> Path:
        return self._environments / name / SITE_DIRECTORY_NAME

    def has_environment(self, name: str) -> bool:
        return (self._environments / name).exists()

    def open_environment(self, name: str) -> int | None:
        """Return a descriptor that prevents its eviction, or None if it is absent."""
        descriptor = _lock_directory(self._environments / name, fcntl.LOCK_SH | fcntl.LOCK_NB)
        if descriptor is not None:
            os.utime(descriptor)
        return descriptor

    def read_manifest(self, name: str) -> Manifest:
        data = (self._environments / name / _MANIFEST_NAME).read_bytes()
        return msgspec.json.decode(data, type=Manifest)

    def read_resolution(self, name: str) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            if not _is_expired(path := self._resolutions / name):
                return path.read_text() or None  # A power loss can leave it empty.
        return None

    @contextlib.contextmanager
    def stage_entry(self, name: str) -> Iterator[tuple[Path, int]]:
        """Wait for other builders of `name`. Yield an empty directory, and its lock's descriptor.

        A child that writes there must inherit the descriptor, since it can outlive this process.
        """
        for directory in (self._environments, self._resolutions, self._staging):
            directory.mkdir(exist_ok=True)
        path, descriptor = self._staging / name, None
        while descriptor is None:
            with contextlib.suppress(FileExistsError):
                path.mkdir()
            descriptor = _lock_directory(path, fcntl.LOCK_EX)
        try:
            shutil.rmtree(work_directory := path / "work", ignore_errors=True)
            work_directory.mkdir()
            yield work_directory, descriptor
        finally:
            shutil.rmtree(path, ignore_errors=True)
            os.close(descriptor)

    def add_resolution(self, name: str, work_directory: Path, text: str) -> None:
        (path := work_directory / name).write_text(text)
        path.rename(self._resolutions / name)

    def add_environment(self, name: str, directory: Path, versions: str) -> None:
        """Move `directory` into the cache. Raises `ValueError` if it exceeds the limit alone."""
        paths = [directory, *directory.rglob("*")]
        size = sum(path.lstat().st_blocks for path in paths) * _BLOCK_SIZE
        if size > self._max_size:
            raise ValueError(
                f"the environment has {size=}, over package_cache_size={self._max_size}; start "
                "the workers with a larger --package-cache-size"
            )
        (directory / _MANIFEST_NAME).write_bytes(msgspec.json.encode(Manifest(versions, size)))
        # Otherwise a power loss could leave the rename, but not the files' data.
        with concurrent.futures.ThreadPoolExecutor(_SYNC_THREAD_COUNT) as threads:
            list(threads.map(sync_path, [*paths, directory / _MANIFEST_NAME]))
        directory.rename(self._environments / name)

    def remove_unused_entries(self) -> None:
        """Evict environments beyond the limit, least recently used first, and what has expired."""
        entries = []
        for path in self._environments.glob("*"):
            with contextlib.suppress(FileNotFoundError):
                entries.append((path.stat().st_mtime_ns, self.read_manifest(path.name).size, path))
        total_size = sum(size for _, size, _ in entries)
        for _, size, path in sorted(entries):
            if total_size <= self._max_size:
                break
            with _lock_unused_directory(path) as is_unused:
                if is_unused:
                    path.rename(self._staging / uuid.uuid4().hex)
            if not path.exists():  # Another worker may have evicted it.
                total_size -= size
        for path in self._staging.glob("*"):
            with _lock_unused_directory(path) as is_unused:
                if is_unused:
                    shutil.rmtree(path, ignore_errors=True)
        for path in self._resolutions.glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if _is_expired(path):
                    path.unlink()


def _is_expired(path: Path) -> bool:
    return abs(time.time() - path.stat().st_mtime) > RESOLUTION_LIFETIME_S


def _lock_directory(path: Path, operation: int) -> int | None:
    """Return None if the lock is taken, or if its previous holder has removed the directory."""
    with contextlib.suppress(BlockingIOError, FileNotFoundError), contextlib.ExitStack() as stack:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, operation)
        if os.path.samestat(os.fstat(descriptor), path.stat()):
            stack.pop_all()
            return descriptor
    return None


@contextlib.contextmanager
def _lock_unused_directory(path: Path) -> Iterator[bool]:
    descriptor = _lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB)
    try:
        yield descriptor is not None
    finally:
        if descriptor is not None:
            os.close(descriptor)
