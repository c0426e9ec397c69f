"""Temporary directories that last as long as their executor, which is ended by SIGKILL."""

import contextlib
import os
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

from caravel.task_io.staged_writes import remove_write_directory

_LINK_SUFFIX = ".write"


class ScratchDirectories:
    def __init__(self) -> None:
        self.parent_directory: str | None = None  # Set by the spawner.

    def create_directory(self) -> str:
        if self.parent_directory is None:  # A client is replaying a task.
            return tempfile.mkdtemp(prefix="caravel-")
        os.makedirs(directory := f"{self.parent_directory}/{os.getpid()}", exist_ok=True)
        return tempfile.mkdtemp(dir=directory)

    @contextlib.contextmanager
    def track_write_directory(self, path: os.PathLike[str], executor_pid: int) -> Iterator[None]:
        directory = Path(f"{self.parent_directory}/{executor_pid}")
        link_path = directory / f"{Path(path).name}{_LINK_SUFFIX}"
        with contextlib.suppress(OSError):  # A full or cleaned `TMPDIR` must not fail the write.
            directory.mkdir(exist_ok=True)
            link_path.symlink_to(path)
        try:
            yield
        finally:
            link_path.unlink(missing_ok=True)

    def remove_directories(self, executor_pid: int) -> None:
        if os.access(directory := f"{self.parent_directory}/{executor_pid}", os.F_OK):
            with contextlib.suppress(OSError):
                names = [name for name in os.listdir(directory) if name.endswith(_LINK_SUFFIX)]
                if paths := [Path(directory, name).readlink() for name in names]:
                    _remove_in_fork(paths)
            shutil.rmtree(directory, ignore_errors=True)


def _remove_in_fork(write_directories: list[Path]) -> None:
    """They are on the user's storage, which may hang. The spawner reaps all of its children."""
    if os.fork() == 0:
        try:
            signal.set_wakeup_fd(-1)
            os.closerange(0, os.sysconf("SC_OPEN_MAX"))
            for directory in write_directories:
                remove_write_directory(directory)
        finally:
            os._exit(0)


scratch_directories = ScratchDirectories()
