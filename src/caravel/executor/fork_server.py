"""Starts the fork server: the clean process from which all executors of a machine are forked."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile

from caravel.executor.isolation import ISOLATION_SETTINGS_VARIABLE, build_isolated_command
from caravel.executor.secret_exposure import EXPOSURE_VARIABLE

SPAWN_SOCKET_NAME = "spawn"
PRELOAD_VARIABLE = "CARAVEL_PRELOAD_MODULES"

# The path of a Unix socket has at most 107 bytes, of which the fork server's names take 26.
_MAX_SOCKET_PARENT_SIZE = 80
_THREAD_COUNT_VARIABLES = (
    "BLIS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
)


class ForkServer:
    """A running fork server. Each connection to the socket at `path` becomes one executor."""

    def __init__(self, path: str, process: subprocess.Popen[bytes]) -> None:
        self.path = path
        self.pid = process.pid
        self._process = process

    def stop(self) -> None:
        """End the fork server. Its executors live as long as their workers."""
        if self._process.returncode is None:
            with self._process, contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGKILL)
        shutil.rmtree(os.path.dirname(self.path), ignore_errors=True)


def start_fork_server() -> ForkServer:
    """Start a fork server. Connections made before it has finished its imports wait for it.

    It exits when its standard input closes, that is, with this process and all forks of it.
    """
    parent_directory = tempfile.gettempdir()
    if len(os.fsencode(parent_directory)) > _MAX_SOCKET_PARENT_SIZE:
        parent_directory = "/tmp"
    # Whoever can connect can run code, so the socket is in a directory with mode 0700.
    directory = tempfile.mkdtemp(prefix="caravel-fork-", dir=parent_directory)
    path = os.path.join(directory, SPAWN_SOCKET_NAME)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path)
        listener.listen(socket.SOMAXCONN)
        # -P keeps the working directory, and so one user's modules, out of `sys.path`.
        command = [sys.executable, "-P", "-m", "caravel.executor.spawner", str(listener.fileno())]
        if settings := os.environ.get(ISOLATION_SETTINGS_VARIABLE):
            command = build_isolated_command(settings, command)
        process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            pass_fds=[listener.fileno()],
            env=_build_environment(),
            process_group=0,
        )
    return ForkServer(path, process)


def _build_environment() -> dict[str, str]:
    """Return the operator's environment without Caravel's variables, which locate credentials."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("CARAVEL_") or name in (PRELOAD_VARIABLE, EXPOSURE_VARIABLE)
    }
    thread_count = environment.get("OMP_NUM_THREADS", "1").partition(",")[0]
    for name in _THREAD_COUNT_VARIABLES:
        environment.setdefault(name, thread_count)
    # A restored output must have the same bytes, so set order cannot vary between executors.
    environment["PYTHONHASHSEED"] = "0"
    return environment
