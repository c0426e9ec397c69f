"""The directories through which writers replace one file, and fence each other out.

A process can be paused between any check and its rename. So each change to the target's directory
is a rename from or into the writer's *commit directory*, and each writer first removes those that
existed before its own, unless their writers finish in time. A writer that resumes then finds that
its renames fail, and must check again.

    .caravel-HASH/             shared by the target's writers, and removed by the last one
        TASK-RANDOM/           a write directory, which has the new file
        TASK-RANDOM.TIME/      its commit directory
"""

import contextlib
import errno
import hashlib
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from caravel.task_io.task_hooks import task_hooks

MAIN_FILE_NAME = "main"  # In a commit directory. Its other files are links or copies.
_MAX_ATTEMPT_COUNT = 100
_COMMIT_TIMEOUT_S = 1.0
_POLL_INTERVAL_PER_COMMIT_S = 0.001


@contextlib.contextmanager
def create_write_directory(target_path: Path) -> Iterator[Path]:
    user_id = os.getuid() if os.name == "posix" else 0
    digest = hashlib.blake2b(b"%d/%s" % (user_id, os.fsencode(target_path.name)), digest_size=8)
    shared_directory = target_path.with_name(f".caravel-{digest.hexdigest()}")
    directory = _create_subdirectory(shared_directory, task_hooks.get_execution_name())
    with task_hooks.track_directory(directory):
        try:
            yield directory
        finally:
            remove_write_directory(directory)


def _create_subdirectory(shared_directory: Path, execution_name: str) -> Path:
    def create_directories() -> Path:
        with contextlib.suppress(FileExistsError):
            shared_directory.mkdir(0o700)
        return Path(tempfile.mkdtemp(prefix=f"{execution_name}-", dir=shared_directory))

    for _ in range(_MAX_ATTEMPT_COUNT):
        with contextlib.suppress(FileNotFoundError):  # Its last writer may have just removed it.
            return create_directories()
    return create_directories()


def remove_write_directory(directory: Path) -> None:
    """A directory that stays must not fail a complete write, so this raises no `OSError`."""
    shutil.rmtree(directory, ignore_errors=True)
    with contextlib.suppress(OSError):
        for path in directory.parent.iterdir():
            if path.stem == directory.name:
                shutil.rmtree(path, ignore_errors=True)
        directory.parent.rmdir()


def list_other_executions(directory: Path) -> list[Path]:
    """Return the write directories of the other executions of the task that owns `directory`."""
    task_name, execution_name, _ = directory.name.split("-")
    return [
        path
        for path in (directory.parent.iterdir() if task_name else ())
        if path.name.startswith(f"{task_name}-") and not path.suffix
        if not path.name.startswith(f"{task_name}-{execution_name}-")
    ]


def create_commit_directory(directory: Path) -> Path:
    suffix = f".{time.time_ns():016x}{secrets.token_hex(4)}"
    (commit_directory := directory.with_suffix(suffix)).mkdir()
    return commit_directory


def list_other_commits(commit_directory: Path) -> list[Path]:
    paths = commit_directory.parent.iterdir()
    return [path for path in paths if path.suffix and path != commit_directory]


def wait_for_commits(commit_directory: Path, other_directories: list[Path]) -> None:
    """Return once the older of `other_directories` are gone, or none ends in `_COMMIT_TIMEOUT_S`.

    This only saves revocations. The order by time prevents two writers from waiting for each other.
    """
    names = {path.name for path in other_directories if path.suffix < commit_directory.suffix}
    deadline = time.monotonic() + _COMMIT_TIMEOUT_S
    while names:
        if finished_names := names.difference(os.listdir(commit_directory.parent)):
            names -= finished_names
            deadline = time.monotonic() + _COMMIT_TIMEOUT_S
        elif time.monotonic() >= deadline:
            return
        time.sleep(len(names) * _POLL_INTERVAL_PER_COMMIT_S)


def revoke_other_commits(commit_directory: Path, file_name: str) -> None:
    for path in list_other_commits(commit_directory):
        revoke_commit(path, file_name)


def revoke_commit(commit_directory: Path, file_name: str) -> None:
    """Move the main file back to its write directory, as `file_name`, and remove all others."""
    write_directory = commit_directory.with_suffix("")
    for _ in range(_MAX_ATTEMPT_COUNT):
        with _ignore_concurrent_changes():
            for path in commit_directory.iterdir():
                with _ignore_concurrent_changes():
                    if path.name == MAIN_FILE_NAME and write_directory.exists():
                        os.replace(path, write_directory / file_name)
                    else:
                        path.unlink()
            commit_directory.rmdir()
        if not commit_directory.exists():
            return


@contextlib.contextmanager
def _ignore_concurrent_changes() -> Iterator[None]:
    """NFS answers EBUSY for the placeholder of a removed file that is still open."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.ESTALE, errno.EBUSY):
            raise
