"""Exclusive use of a cluster directory, and stopping the cluster that holds it."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

import psutil

from caravel.cluster.polling import poll_until
from caravel.cluster.resources import validate_directory_path
from caravel.protocol.errors import CaravelError, ConfigurationError

_LOCK_FILE_NAME = "cluster.lock"
# The launcher of a killed process holds the lock until it has stopped the nodes.
_ACQUIRE_TIMEOUT_S = 3.0
_STOP_TIMEOUT_S = 60.0


class DirectoryLock:
    """An flock, which the kernel releases when every process that has `descriptor` is gone."""

    def __init__(self, directory: Path) -> None:
        validate_directory_path(directory)
        try:
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.descriptor = os.open(directory / _LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise ConfigurationError(
                f"cannot use directory={directory}: {error.strerror}"
            ) from None
        if not poll_until(lambda: _try_lock(self.descriptor), _ACQUIRE_TIMEOUT_S):
            os.close(self.descriptor)
            raise ConfigurationError(
                f"directory={directory} is in use by a running cluster; "
                "stop it with `caravel down`, or choose another directory"
            )
        os.ftruncate(self.descriptor, 0)

    def record_owner(self, pid: int) -> None:
        """Name the process that stops the cluster when it receives SIGTERM."""
        os.pwrite(self.descriptor, f"{pid:10} {_get_pid_namespace_id()}\n".encode(), 0)

    def release(self) -> None:
        # Closing alone would leave the lock with any child that the user's process forked.
        fcntl.flock(self.descriptor, fcntl.LOCK_UN)
        os.close(self.descriptor)


@contextlib.contextmanager
def lock_worker_directory(directory: Path) -> Iterator[None]:
    """A worker's start and exit delete the spill files in `directory`, whoever wrote them."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        if not poll_until(lambda: _try_lock(descriptor), _ACQUIRE_TIMEOUT_S):
            raise ConfigurationError(
                f"directory={directory} is in use by a running worker of the same name; "
                "pass another --name or --directory"
            )
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # Nodes that were forked meanwhile share the lock.
        os.close(descriptor)


def stop_lock_owner(directory: Path) -> bool:
    """Stop the cluster that runs in `directory`. Return False if there is none."""
    lock_path = directory / _LOCK_FILE_NAME
    if not lock_path.exists():
        return False
    with lock_path.open() as lock_file:
        if _try_lock(lock_file.fileno()):
            return False
    if not poll_until(lock_path.read_text, _ACQUIRE_TIMEOUT_S):
        raise CaravelError(f"the cluster in directory={directory} is still starting; try again")
    pid, _, namespace_id = lock_path.read_text().strip().partition(" ")
    if namespace_id not in ("", _get_pid_namespace_id()):  # Release 0.1.0 wrote only the pid.
        raise CaravelError(
            f"the cluster in directory={directory} runs on another machine or in another "
            "container; stop it there"
        )
    with contextlib.suppress(psutil.NoSuchProcess):
        owner = psutil.Process(int(pid))
        owner.terminate()
        owner.resume()
        if not poll_until(lambda: owner.status() == psutil.STATUS_ZOMBIE, _STOP_TIMEOUT_S):
            raise CaravelError(f"pid={owner.pid} did not exit within timeout_s={_STOP_TIMEOUT_S}")
    return True


def _get_pid_namespace_id() -> str:
    """Identify the processes among which a pid is unique. The directory may be a shared mount."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id}/{os.readlink('/proc/self/ns/pid')}"


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
