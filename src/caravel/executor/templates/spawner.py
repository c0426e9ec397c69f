"""A spawner: a process that is set up as an executor, and forks executors.

A template's spawner serves all clients. It forks a spawner for each that starts many executors.
"""

import _signal  # type: ignore[import-not-found]
import contextlib
import gc
import os
import select
import signal
import socket
import time
import traceback
from collections.abc import Callable
from typing import NoReturn

import msgspec

from caravel.configuration.machine_capacity import get_cpu_capacity, get_memory_capacity
from caravel.executor.child_processes import configure_multiprocessing
from caravel.executor.heap import (
    collapse_heap,
    configure_allocator,
    measure_process_size,
    occupy_free_blocks,
    release_free_pages,
)
from caravel.executor.leaks import track_user_threads
from caravel.executor.process_setup import configure_standard_streams
from caravel.executor.scratch_directories import scratch_directories
from caravel.executor.templates import fork_handlers
from caravel.executor.templates.client_code import ClientCode
from caravel.executor.templates.client_spawners import ClientSpawners
from caravel.executor.templates.contiguous_heap import restore_arena_allocator
from caravel.executor.templates.library_data import merge_library_mappings, remap_library_data
from caravel.executor.templates.prepared_executor import PreparedExecutor
from caravel.executor.templates.sockets import (
    BACKLOG,
    generate_socket_path,
    get_peer_pid,
    open_listener,
)
from caravel.executor.templates.spawn_requests import CLIENT_DIGEST, FUNCTION_ID
from caravel.executor.templates.spawner_policy import LARGE_HEAP_SIZE, SpawnerPolicy
from caravel.executor.templates.warm_up import warm_up_spawner
from caravel.executor.thread_pools import track_thread_pools
from caravel.protocol import limits
from caravel.protocol.executor_messages import ExecutorGreeting
from caravel.protocol.template_messages import ExecutorSettings, TemplateReady, encode_line

# A fork takes 1 to 10 ms, so a spawner with a backlog forks clones that share its socket.
_MAX_SPAWNER_COUNT = 8
_CORES_PER_SPAWNER = 2
_MAX_BACKLOG_CPU_S = 0.015
# Each clone delays the backlog by a fork, so a burst of one worker's slots gains nothing from one.
_MIN_BACKLOG_COUNT = 8
_FIRST_REQUEST_TIMEOUT_S = 0.1
_MAX_EXIT_CODE_COUNT = 4096
_QUERY_TIMEOUT_S = 1.0
_FIRST_CODE_TIMEOUT_S = 0.1
_EPOLLEXCLUSIVE = 1 << 28  # Missing from `select` in conda-forge's Python.

_encode_message = msgspec.msgpack.Encoder().encode


class Spawner:
    """Forks an executor per connection to `spawn_listener`, and reports exit codes.

    A page that this process writes between two forks becomes private to the first one. So the path
    of a fork avoids the Python wrappers in `socket`, `signal` and `contextlib`.
    """

    def __init__(
        self, spawn_listener: socket.socket, owner: socket.socket, executor: PreparedExecutor
    ) -> None:
        self._executor = executor
        self._policy = SpawnerPolicy()
        self._has_huge_pages = False
        self._socket_path: str = spawn_listener.getsockname()
        self._directory = scratch_directories.parent_directory = os.path.dirname(self._socket_path)
        self._max_client_count = get_memory_capacity() // limits.MACHINE_MEMORY_PER_CLIENT_SPAWNER
        core_count = get_cpu_capacity()
        self._max_clone_count = min(core_count // _CORES_PER_SPAWNER, _MAX_SPAWNER_COUNT) - 1
        self._client_code: ClientCode | None = None  # Set in a client's spawner.
        self._start_process(spawn_listener, owner)
        self._idle_timeout_s = limits.TEMPLATE_SPAWNER_IDLE_TIMEOUT_S

    def _start_process(
        self,
        spawn_listener: socket.socket,
        owner: socket.socket,
        control_listener: socket.socket | None = None,
    ) -> None:
        """Create the state that no two spawners share. Spawning ends when `owner` closes."""
        spawn_listener.setblocking(False)
        self._spawn_listener, self._owner = spawn_listener, owner
        self._idle_timeout_s = self._policy.get_idle_timeout_s()
        self._backlog_poller = select.poll()
        self._backlog_poller.register(spawn_listener, select.POLLIN)
        self._clone_budget = self._max_clone_count
        self._clone_pids: set[int] = set()
        self._policy.fork_count = 0
        self._backlog_count = 0  # Of the consecutive requests behind which another has waited.
        self._clone_time = 0.0
        self._child_pids: set[int] = set()
        self._exit_codes: dict[int, int] = {}
        self._client_spawners = ClientSpawners(
            self._socket_path, self._max_client_count, self._policy
        )
        self._own_end, self._client_end = socket.socketpair()
        self._control_listener = control_listener or open_listener(
            generate_socket_path(self._directory)
        )
        self._control_path: str = self._control_listener.getsockname()
        self._signal_reader, self._signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._signal_writer, warn_on_full_buffer=False)
        self._handlers: dict[int, Callable[[int], None]] = {
            spawn_listener.fileno(): self._accept_request,
            owner.fileno(): self._stop_spawning,
            self._control_listener.fileno(): self._answer_control_request,
            self._signal_reader: self._reap_exited_children,
        }
        self._poller = select.epoll()
        for descriptor in self._handlers:
            is_listener = descriptor == spawn_listener.fileno()
            self._poller.register(descriptor, select.EPOLLIN | is_listener * _EPOLLEXCLUSIVE)
        others = (self._poller, self._own_end, self._client_end)
        self._descriptors = [*self._handlers, self._signal_writer, *(x.fileno() for x in others)]

    def serve_requests(self) -> NoReturn:
        """Exit once no child is left, if idle or if the owner has closed its connection."""
        while self._child_pids or self._spawn_listener.fileno() >= 0:
            events = self._poller.poll(None if self._child_pids else self._idle_timeout_s, 1)
            if not events:
                self._stop_spawning(0)
            for descriptor, _ in events:
                try:
                    self._handlers[descriptor](descriptor)
                except (OSError, ValueError):
                    continue  # The requester sees a closed connection, and reports or retries it.
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._control_path)
        os._exit(self._client_code is not None and not self._client_code.is_forkable)

    def prepare_large_heap(self) -> None:
        """Collapse the heap now, unless a task waits for its executor."""
        self._policy.has_large_heap = True
        if not self._backlog_poller.poll(1000 * _FIRST_REQUEST_TIMEOUT_S):
            self._use_huge_pages()

    def _use_huge_pages(self) -> None:
        if not self._has_huge_pages:
            self._has_huge_pages = True
            collapse_heap()

    def _stop_spawning(self, _: int) -> None:
        self._own_end.close()
        for connection in (self._spawn_listener, self._owner):
            self._poller.unregister(connection)
            del self._handlers[connection.fileno()]
            connection.close()

    def _accept_request(self, _: int) -> None:
        descriptor, address = self._spawn_listener._accept()  # type: ignore[attr-defined]
        connection = socket.SocketType(socket.AF_UNIX, socket.SOCK_STREAM, 0, descriptor)
        try:
            self._policy.record_worker(get_peer_pid(connection))
            if (code := self._client_code) is None:
                self._serve_any_client(descriptor, address[CLIENT_DIGEST])
            elif address[CLIENT_DIGEST] == code.client_digest:
                function_id = address[FUNCTION_ID]
                code_path = self._control_path if code.count_request(function_id) else ""
                self._spawn_executor(descriptor, code.has_function(function_id), code_path)
        finally:
            connection.close()
        if len(self._clone_pids) >= self._clone_budget or not self._backlog_poller.poll(0):
            self._backlog_count = 0
            return
        self._backlog_count += 1
        if self._backlog_count == 1:
            self._clone_time = time.process_time() + _MAX_BACKLOG_CPU_S
        elif self._backlog_count >= _MIN_BACKLOG_COUNT and time.process_time() >= self._clone_time:
            self._fork_clones()

    def _serve_any_client(self, descriptor: int, client_digest: bytes) -> None:
        spawners = self._client_spawners
        if client_digest and spawners.has_spawner(client_digest):
            os.write(descriptor, _encode_message(ExecutorGreeting(0, "")))
        elif client_digest and (listener := spawners.count_start(client_digest)):
            control_path = generate_socket_path(self._directory)
            with listener, open_listener(control_path) as control_listener:
                if (pid := os.fork()) == 0:
                    self._become_client_spawner(listener, control_listener, client_digest)
                    return
            self._child_pids.add(pid)
            spawners.client_digests[pid] = client_digest
            self._spawn_executor(descriptor, False, control_path)
        else:
            self._spawn_executor(descriptor, False, "")

    def _become_client_spawner(
        self, listener: socket.socket, control_listener: socket.socket, client_digest: bytes
    ) -> None:
        os.setpgid(0, 0)
        listener.listen(BACKLOG)  # Makes this process the peer that `SO_PEERCRED` reports.
        self._spawn_listener.close()
        self._owner.close()
        self._client_code = ClientCode(client_digest, self._executor.executor)
        sockets = (listener, self._client_end, control_listener)
        self._restart_process(*(socket.socket(fileno=item.detach()) for item in sockets))
        # Each executor that it forked meanwhile would load the code itself.
        poller = select.poll()
        poller.register(self._control_listener, select.POLLIN)
        if poller.poll(1000 * _FIRST_CODE_TIMEOUT_S):
            self._answer_control_request(0)

    def _spawn_executor(self, descriptor: int, has_function: bool, code_path: str) -> None:
        if (pid := os.fork()) == 0:
            self._become_executor(descriptor)
        self._child_pids.add(pid)
        os.setpgid(pid, pid)
        # The worker answers while the executor starts.
        greeting = ExecutorGreeting(pid, self._control_path, has_function, code_path)
        if self._client_code is not None:
            greeting.spawner_share_size = limits.CLIENT_SPAWNER_SIZE // len(self._child_pids)
        os.write(descriptor, _encode_message(greeting))
        if not self._has_huge_pages and self._policy.count_fork():
            self._use_huge_pages()

    def _fork_clones(self) -> None:
        """Clones have no clones, because each further ancestor makes a fork more expensive."""
        self._use_huge_pages()  # Otherwise each clone would make its own copy.
        while len(self._clone_pids) < self._clone_budget and self._backlog_poller.poll(0):
            if pid := os.fork():
                self._child_pids.add(pid)
                self._clone_pids.add(pid)
            else:
                self._restart_process(self._spawn_listener, self._owner)
                self._clone_budget = 0

    def _restart_process(self, *sockets: socket.socket) -> None:
        """A fork that fails here must not go on with its parent's state."""
        try:
            signal.set_wakeup_fd(-1)
            os.close(self._signal_reader)
            os.close(self._signal_writer)
            for item in (self._control_listener, self._poller, self._own_end, self._client_end):
                item.close()
            self._start_process(*sockets)
        except OSError:
            os._exit(1)

    def _become_executor(self, connection_descriptor: int) -> NoReturn:
        try:
            _signal.set_wakeup_fd(-1)
            _signal.signal(_signal.SIGCHLD, _signal.SIG_DFL)
            for descriptor in self._descriptors:  # Their objects are never used or freed.
                os.close(descriptor)
            fork_handlers.register_deferred_handlers()
            self._executor.run_executor(connection_descriptor)
        except ConnectionError:
            pass
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _answer_control_request(self, _: int) -> None:
        connection, address = self._control_listener.accept()
        with connection:
            connection.settimeout(_QUERY_TIMEOUT_S)
            if not address:
                self._report_exit_code(connection)
            elif (code := self._client_code) and address[CLIENT_DIGEST] == code.client_digest:
                code.receive_code(connection)
                if not code.is_forkable and self._spawn_listener.fileno() >= 0:
                    self._stop_spawning(0)

    def _report_exit_code(self, connection: socket.socket) -> None:
        """Answer a worker whose connection to an executor has closed."""
        pid = int(connection.recv(32))
        if pid in self._child_pids:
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
        self._child_pids.discard(pid)
        self._clone_pids.discard(pid)
        exit_code = self._exit_codes[pid] = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        # The executors of a killed spawner continue, and read its copies of package data.
        if exit_code >= 0 or pid not in self._client_spawners.client_digests:
            scratch_directories.remove_directories(pid)
        self._client_spawners.handle_exit(pid, exit_code)
        if len(self._exit_codes) > _MAX_EXIT_CODE_COUNT:
            del self._exit_codes[next(iter(self._exit_codes))]


def run_spawner(
    listener: socket.socket, registry_connection: socket.socket, settings: ExecutorSettings
) -> NoReturn:
    """Turn a fork of a template into a spawner."""
    configure_standard_streams()
    configure_multiprocessing()
    configure_allocator(settings.memory_share)
    track_user_threads()
    track_thread_pools()
    # First, because it runs the fork handler with which `asyncio` removes the wakeup descriptor.
    warm_up_spawner()
    spawner = Spawner(listener, registry_connection, PreparedExecutor(settings.memory_share))
    _fillers = occupy_free_blocks()
    # A collection writes to every tracked object, which would copy the shared pages.
    gc.freeze()
    restore_arena_allocator()
    remap_library_data()
    merge_library_mappings()
    # An executor's use of a free block then shows as growth, which its `HeapMonitor` undoes.
    release_free_pages()
    size = measure_process_size()
    registry_connection.sendall(encode_line(TemplateReady(frozenset(), None, size)))
    if size >= LARGE_HEAP_SIZE:
        spawner.prepare_large_heap()
    spawner.serve_requests()
