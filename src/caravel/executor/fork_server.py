"""Starts the fork server: the clean process from which all executors of a machine descend."""

import contextlib
import fcntl
import logging
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from caravel.executor.cpu_priority import EXECUTOR_NICENESS, lower_session_priority
from caravel.executor.isolation import ISOLATION_SETTINGS_VARIABLE, build_isolated_command
from caravel.executor.secret_exposure import EXPOSURE_VARIABLE
from caravel.executor.templates.sockets import generate_socket_path, open_listener
from caravel.protocol.template_messages import SpawnerRequest, encode_line

logger = logging.getLogger(__name__)

# The path of a Unix socket has at most 107 bytes, of which the fork server's names take 35.
_MAX_SOCKET_PARENT_SIZE = 72
_MIN_RESTART_INTERVAL_S = 0.5
_PID_FILE_NAME = "pid"


class ForkServer:
    """Answers each `SpawnerRequest` on the socket at `path`. Requests wait while it starts.

    It exits when its standard input closes, that is, with this process and all forks of it.
    """

    def __init__(self, has_own_session: bool = False) -> None:
        """Executors need their own session to yield the CPU to replicas of other launchers."""
        self._has_own_session = has_own_session
        parent_directory = tempfile.gettempdir()
        if len(os.fsencode(parent_directory)) > _MAX_SOCKET_PARENT_SIZE:
            parent_directory = "/tmp"
        # Whoever can connect can run code, so the sockets are in a directory with mode 0700.
        self._directory = Path(tempfile.mkdtemp(prefix="caravel-fork-", dir=parent_directory))
        self.path = generate_socket_path(str(self._directory))
        self._directory_descriptor = _lock_directory(self._directory)
        self._listener = open_listener(self.path)
        self._has_low_priority = False
        self._start_process()

    def prepare_template(self, request: SpawnerRequest) -> None:
        """Have the template built before a task needs it. This does not wait."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.path)
            connection.sendall(encode_line(request))

    def lower_priority(self) -> bool:
        """Lower the executors' priority against other sessions. Return False to be called again."""
        if self.pid and not self._has_low_priority:
            self._has_low_priority = lower_session_priority(self.pid, EXECUTOR_NICENESS)
        return self._has_low_priority

    def restart(self) -> None:
        """After an error there is no process, and requests wait for the next `repair` call."""
        self._stop_process()
        time.sleep(max(self._started_at + _MIN_RESTART_INTERVAL_S - time.monotonic(), 0))
        try:
            if not os.path.exists(self.path):
                self._replace_listener()
            self._start_process()
        except OSError as error:
            self._stop_process()
            logger.error("cannot start the fork server, which will be retried: %s", error)

    def repair(self) -> None:
        """Restart after a failed start, or after a cleanup of the temporary directory."""
        paths = self.path, str(self._directory / _PID_FILE_NAME)
        if self.pid is None or not all(map(os.path.exists, paths)):
            logger.warning("restarting the fork server of directory=%s", self._directory)
            self.restart()

    def _replace_listener(self) -> None:
        """Workers keep `path`, so it is bound again."""
        if not os.fstat(self._directory_descriptor).st_nlink:
            # This fails if another account has taken the name, as it must.
            self._directory.mkdir(mode=0o700)
            descriptor = _lock_directory(self._directory)
            os.close(self._directory_descriptor)
            self._directory_descriptor = descriptor
        listener = open_listener(self.path)
        self._listener.close()
        self._listener = listener

    def stop(self) -> None:
        """End the fork server and its templates. Executors live as long as their workers."""
        self._stop_process()
        self._listener.close()
        shutil.rmtree(self._directory, ignore_errors=True)
        os.close(self._directory_descriptor)

    def _start_process(self) -> None:
        descriptor = self._listener.fileno()
        # -P keeps the working directory, and so one user's modules, out of `sys.path`.
        command = [sys.executable, "-P", "-m", "caravel.executor.templates", str(descriptor)]
        if settings := os.environ.get(ISOLATION_SETTINGS_VARIABLE):
            command = build_isolated_command(settings, command)
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            pass_fds=[descriptor],
            env=build_task_environment(),
            start_new_session=self._has_own_session,
            process_group=None if self._has_own_session else 0,
        )
        self.pid: int | None = self._process.pid
        self._started_at = time.monotonic()
        self._has_low_priority = not self._has_own_session
        # Overwriting the file in place needs no free space.
        descriptor = os.open(self._directory / _PID_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb", buffering=0) as file:
            file.write(b"%-10d" % self.pid)

    def _stop_process(self) -> None:
        self.pid = None
        with self._process, contextlib.suppress(ProcessLookupError):
            self._process.kill()


def _lock_directory(directory: Path) -> int:
    """systemd-tmpfiles does not clean a directory that has a BSD lock. See tmpfiles.d(5)."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    with contextlib.suppress(OSError):  # Some network file systems lock no directory.
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    return descriptor


def read_fork_server_pid(socket_path: str) -> int:
    with open(os.path.join(os.path.dirname(socket_path), _PID_FILE_NAME), "rb") as file:
        if not (data := file.read()):
            raise ConnectionRefusedError("the fork server is starting")
    return int(data)


def build_task_environment() -> dict[str, str]:
    """Return the operator's environment without Caravel's variables, which locate credentials."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("CARAVEL_") or name == EXPOSURE_VARIABLE
    }
    # A restored output must have the same bytes, so set order cannot vary between executors.
    environment["PYTHONHASHSEED"] = "0"
    return environment
