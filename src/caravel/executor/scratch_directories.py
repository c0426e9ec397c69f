"""Temporary directories that last as long as their executor, which is ended by SIGKILL."""

import os
import shutil
import tempfile


class ScratchDirectories:
    def __init__(self) -> None:
        self.parent_directory: str | None = None  # Set by the spawner.

    def create_directory(self) -> str:
        if self.parent_directory is None:  # A client is replaying a task.
            return tempfile.mkdtemp(prefix="caravel-")
        os.makedirs(directory := f"{self.parent_directory}/{os.getpid()}", exist_ok=True)
        return tempfile.mkdtemp(dir=directory)

    def remove_directories(self, executor_pid: int) -> None:
        if os.access(directory := f"{self.parent_directory}/{executor_pid}", os.F_OK):
            shutil.rmtree(directory, ignore_errors=True)


scratch_directories = ScratchDirectories()
