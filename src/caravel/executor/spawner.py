"""The fork server's processes. They have no threads, no credentials and no user code."""

import _signal  # type: ignore[import-not-found]
import contextlib
import gc
import importlib
import importlib.util
import os
import select
import shutil
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

from caravel.executor import fork_handlers
from caravel.executor.child_processes import configure_multiprocessing
from caravel.executor.cpu_priority import EXECUTOR_NICENESS, lower_cpu_priority
from caravel.executor.fork_server import PRELOAD_VARIABLE
from caravel.executor.global_generators import seed_tracker
from caravel.executor.heap import occupy_free_blocks, release_free_pages
from caravel.executor.interpreter_settings import settings_tracker
from caravel.executor.process_setup import configure_standard_streams
from caravel.executor.template import ExecutorTemplate
from caravel.executor.variables import variable_tracker
from caravel.executor.warm_up import warm_up_fork_server

_DEFAULT_PRELOADS = ("caravel.graph.nodes", "numpy", "numpy.random", "rasterio")
# A fork with GDAL loaded takes 4 ms, so several processes accept from the one socket.
_MAX_SPAWNER_COUNT = 8
_CORES_PER_SPAWNER = 4
_MAX_EXIT_CODE_COUNT = 16_384
_MAX_SETTINGS_SIZE = 256
_QUERY_TIMEOUT_S = 1.0
_STANDARD_INPUT = 0


class Spawner:
    """Forks an executor per connection to `spawn_listener`, and reports exit codes.

    A page that this process writes between two forks becomes private to the first one. So the path
    of a fork avoids the Python wrappers in `socket`, `signal` and `contextlib`.
    """

    def __init__(self, spawn_listener: socket.socket, directory: str) -> None:
        self._spawn_listener = spawn_listener
        self._exit_socket_path = os.path.join(directory, str(os.getpid()))
        self._exit_listener = socket.socket(socket.AF_UNIX)
        self._exit_listener.bind(self._exit_socket_path)
        self._exit_listener.listen(socket.SOMAXCONN)
        self._signal_reader, self._signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._template = ExecutorTemplate()
        self._poller = select.poll()
        self._handlers: dict[int, Callable[[int], None]] = {
            self._spawn_listener.fileno(): self._accept_connection,
            self._exit_listener.fileno(): self._report_exit_code,
            self._signal_reader: self._reap_exited_children,
        }
        self._executor_pids: set[int] = set()
        self._exit_codes: dict[int, int] = {}

    def serve_requests(self) -> None:
        """Return when standard input closes."""
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._signal_writer, warn_on_full_buffer=False)
        for descriptor in (_STANDARD_INPUT, *self._handlers):
            self._poller.register(descriptor, select.POLLIN)
        while True:
            for descriptor, _ in self._poller.poll():
                if descriptor == _STANDARD_INPUT:
                    return
                try:
                    self._handlers[descriptor](descriptor)
                except (OSError, ValueError):
                    continue  # The requester sees a closed connection, and reports or retries it.

    def _accept_connection(self, _: int) -> None:
        descriptor, _ = self._spawn_listener._accept()  # type: ignore[attr-defined]
        self._handlers[descriptor] = self._spawn_executor
        self._poller.register(descriptor, select.POLLIN)

    def _spawn_executor(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self._poller.unregister(descriptor)
        try:
            if settings_data := os.read(descriptor, _MAX_SETTINGS_SIZE):
                self._template.apply_settings(settings_data)
                if (pid := os.fork()) == 0:
                    self._become_executor(descriptor)
                self._executor_pids.add(pid)
        finally:
            os.close(descriptor)

    def _become_executor(self, connection_descriptor: int) -> NoReturn:
        try:
            os.setpgid(0, 0)
            signal.set_wakeup_fd(-1)
            _signal.signal(_signal.SIGCHLD, _signal.SIG_DFL)
            for descriptor in (self._signal_writer, *self._handlers):
                os.close(descriptor)
            fork_handlers.register_deferred_handlers()
            self._template.run_executor(connection_descriptor, self._exit_socket_path)
        except ConnectionError:
            pass
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _report_exit_code(self, _: int) -> None:
        """Answer a worker whose connection to an executor has closed."""
        connection, _ = self._exit_listener.accept()
        with connection:
            connection.settimeout(_QUERY_TIMEOUT_S)
            pid = int(connection.recv(32))
            if pid in self._executor_pids:
                self._reap_child(pid)
            if pid in self._exit_codes:
                connection.sendall(b"%d" % self._exit_codes.pop(pid))

    def _reap_exited_children(self, signal_reader: int) -> None:
        os.read(signal_reader, 4096)
        while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            self._reap_child(child.si_pid)

    def _reap_child(self, pid: int) -> None:
        # The ID cannot be reused before the wait, so the signals reach only the executor and the
        # processes that it started.
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
            os.killpg(pid, signal.SIGKILL)
        self._executor_pids.discard(pid)
        self._exit_codes[pid] = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if len(self._exit_codes) > _MAX_EXIT_CODE_COUNT:
            del self._exit_codes[next(iter(self._exit_codes))]


def _preload_modules() -> None:
    names = [name for name in _DEFAULT_PRELOADS if importlib.util.find_spec(name.partition(".")[0])]
    for name in names + os.environ.get(PRELOAD_VARIABLE, "").replace(",", " ").split():
        try:
            importlib.import_module(name)
        except Exception as error:
            print(f"caravel: cannot preload module {name!r}: {error!r}", file=sys.stderr)


def main() -> None:
    spawn_listener = socket.socket(fileno=int(sys.argv.pop()))
    spawn_listener.setblocking(False)
    directory = os.path.dirname(spawn_listener.getsockname())
    lower_cpu_priority(EXECUTOR_NICENESS)
    _preload_modules()
    configure_standard_streams()
    configure_multiprocessing()
    variable_tracker.track_assignments()
    seed_tracker.track_seeds()
    settings_tracker.track_settings()
    warm_up_fork_server()
    _fillers = occupy_free_blocks()
    # A collection writes to every tracked object, which would copy the shared pages.
    gc.freeze()
    # An executor's use of a free block then shows as growth, which its `HeapMonitor` undoes.
    release_free_pages()
    core_count = len(os.sched_getaffinity(0))
    for _ in range(min(core_count // _CORES_PER_SPAWNER, _MAX_SPAWNER_COUNT) - 1):
        if os.fork() == 0:
            break
    Spawner(spawn_listener, directory).serve_requests()
    shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main()
