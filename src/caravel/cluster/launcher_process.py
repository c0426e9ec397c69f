"""The launcher: a clean, single-threaded process that forks nodes and outlives all of them.

Nodes share its imported modules copy-on-write, so a node costs one fork and a few MiB.
"""

import contextlib
import ctypes
import functools
import gc
import logging
import os
import select
import shutil
import signal
import socket
import sys
from pathlib import Path
from typing import NoReturn

import msgspec
import psutil

from caravel.cluster import launcher_messages as messages
from caravel.cluster.directory_lock import lock_worker_directory
from caravel.cluster.layout import get_log_file
from caravel.cluster.node_logging import configure_logging
from caravel.cluster.polling import poll_until
from caravel.cluster.process_control import set_parent_death_signal
from caravel.cluster.resources import raise_open_file_limit
from caravel.cluster.secret_permissions import create_permission_guard
from caravel.configuration.worker_settings import SPILL_DIRECTORY_NAME
from caravel.executor.cpu_priority import SESSION_NICENESS_INTERVAL_MS
from caravel.executor.fork_server import ForkServer
from caravel.executor.mount_monitor import MountMonitor
from caravel.executor.prctl import become_subreaper
from caravel.protocol.errors import ConfigurationError
from caravel.serialization.context.distributions import read_installed_versions

logger = logging.getLogger("caravel.cluster.launcher")

_HANDLED_SIGNALS = (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT)
_REPLICA_STOP_TIMEOUT_S = 3.0
_REPAIR_INTERVAL_MS = 2000


@functools.cache
def _cache_package_digests() -> None:
    """Workers inherit the digests. Computing them reads the metadata of every installed module."""
    read_installed_versions()


class _NodeForker:
    def __init__(self, parent_socket: socket.socket, settings: messages.LauncherSettings) -> None:
        self._parent_socket = parent_socket
        self._settings = settings
        self._pid = os.getpid()
        self._specs_by_pid: dict[int, messages.NodeSpec] = {}
        self._worker_locks: dict[str, contextlib.ExitStack] = {}  # By name.
        self._signal_reader, self._signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._signal_writer)
        for signal_number in _HANDLED_SIGNALS:
            signal.signal(signal_number, lambda *_: None)
        # End of file on the socket is not enough: a fork of the parent would keep it open.
        set_parent_death_signal(signal.SIGCHLD)
        become_subreaper()
        self._permission_guard = create_permission_guard()
        self._mount_monitor = MountMonitor()
        self._fork_server = ForkServer(has_own_session=not settings.holds_directory_lock)
        if settings.expected_request is not None:
            self._fork_server.prepare_template(settings.expected_request)
        # This import takes as long as the fork server's start, so the two run concurrently.
        from caravel.cluster.node_process import initialize_shared_state, run_node

        self._run_node = run_node
        # Replacing an inherited entry of this cache would copy the page of its name.
        ctypes.pythonapi.PyType_ClearCache()
        initialize_shared_state()

    def serve_commands(self) -> None:
        """Return when the parent exits or closes the socket, or on SIGTERM."""
        poller = select.poll()
        poller.register(self._parent_socket, select.POLLIN)
        poller.register(self._signal_reader, select.POLLIN)
        poller.register(self._mount_monitor.descriptor, select.POLLPRI)
        if guard := self._permission_guard:
            poller.register(guard.descriptor, select.POLLIN)
        decoder = msgspec.msgpack.Decoder(messages.LauncherCommand)
        while os.getppid() == self._settings.parent_pid:
            if self._settings.expected_request and not poller.poll(0):
                _cache_package_digests()  # While a local cluster's replicas elect their leaders.
            self._fork_server.repair()
            has_low_priority = self._fork_server.lower_priority()
            timeout_ms = _REPAIR_INTERVAL_MS if has_low_priority else SESSION_NICENESS_INTERVAL_MS
            for descriptor, _ in poller.poll(timeout_ms):
                if descriptor == self._signal_reader:
                    if set(os.read(descriptor, 4096)) != {signal.SIGCHLD}:
                        return
                    self._reap_children()
                elif guard and descriptor == guard.descriptor:
                    guard.restore_permissions()
                elif descriptor == self._mount_monitor.descriptor:
                    if self._mount_monitor.has_inaccessible_mount(self._fork_server.pid or 0):
                        logger.info("a file system was mounted; restarting the fork server")
                        self._fork_server.restart()
                elif packet := self._parent_socket.recv(messages.MAX_PACKET_SIZE):
                    self._execute_command(decoder.decode(packet))
                else:
                    return

    def stop_descendants(self) -> None:
        # Workers hold nothing durable, and no peer remains that they could drain to.
        for pid, spec in self._specs_by_pid.items():
            is_replica = isinstance(spec, messages.StoreSpec)
            os.kill(pid, signal.SIGTERM if is_replica else signal.SIGKILL)
            os.kill(pid, signal.SIGCONT)
        self._fork_server.stop()
        poll_until(lambda: self._reap_children() or not self._specs_by_pid, _REPLICA_STOP_TIMEOUT_S)
        poll_until(self._kill_children, float("inf"))
        if self._permission_guard:
            self._permission_guard.restore_permissions()

    def _kill_children(self) -> bool:
        """Return whether no child is left. As a subreaper, this process inherits their children."""
        if self._reap_children():
            return True
        for child in psutil.Process().children():
            os.kill(child.pid, signal.SIGKILL)
        return False

    def _reap_children(self) -> bool:
        """Report the nodes that have exited, and return whether no child is left."""
        try:
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                pid, wait_status = result
                if spec := self._specs_by_pid.pop(pid, None):
                    self._report_exit(spec, os.waitstatus_to_exitcode(wait_status))
                elif pid == self._fork_server.pid:
                    logger.warning("the fork server has exited; starting another")
                    self._fork_server.restart()
        except ChildProcessError:
            return True
        return False

    def _report_exit(self, spec: messages.NodeSpec, exit_code: int) -> None:
        logger.info("node %s exited with exit_code=%d", spec.name, exit_code)
        if (lock := self._worker_locks.pop(spec.name, None)) is not None:
            # Only the spill files: the directory may be one that the user already had.
            shutil.rmtree(Path(spec.directory, SPILL_DIRECTORY_NAME), ignore_errors=True)
            lock.close()
        self._send_event(messages.NodeExited(spec.name, exit_code))

    def _execute_command(self, command: messages.LauncherCommand) -> None:
        if isinstance(command, messages.StartNode):
            self._fork_node(command)
            return
        for pid, spec in self._specs_by_pid.items():
            if spec.name == command.name:
                os.kill(pid, command.signal_number)

    def _fork_node(self, command: messages.StartNode) -> None:
        if isinstance(spec := command.spec, messages.WorkerSpec):
            lock = contextlib.ExitStack()
            try:
                lock.enter_context(lock_worker_directory(Path(spec.directory)))
            except (OSError, ConfigurationError) as error:
                self._send_event(messages.NodeFailed(spec.name, str(error)))
                self._report_exit(spec, 1)
                return
            self._worker_locks[spec.name] = lock
            _cache_package_digests()
        # Blocked, so that the child never runs this process's signal handlers.
        signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED_SIGNALS)
        try:
            if (pid := os.fork()) == 0:
                self._run_child(command)
        except OSError as error:
            reason = f"cannot fork: {error.strerror}; start fewer workers or raise `ulimit -u`"
            self._send_event(messages.NodeFailed(command.spec.name, reason))
            self._report_exit(command.spec, 1)
        else:
            self._specs_by_pid[pid] = command.spec
            self._send_event(messages.NodeStarted(command.spec.name, pid))
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED_SIGNALS)

    def _run_child(self, command: messages.StartNode) -> NoReturn:
        exit_code = 1
        try:
            set_parent_death_signal(signal.SIGKILL)
            signal.set_wakeup_fd(-1)
            os.close(self._signal_reader)
            os.close(self._signal_writer)
            for signal_number in _HANDLED_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED_SIGNALS)
            if os.getppid() == self._pid:
                directory = Path(self._settings.directory)
                exit_code = self._run_node(
                    command, directory, self._fork_server.path, self._parent_socket
                )
        finally:
            os._exit(exit_code)

    def _send_event(self, event: messages.NodeEvent) -> None:
        with contextlib.suppress(ConnectionError):  # The parent has exited.
            self._parent_socket.send(msgspec.msgpack.encode(event))


def main() -> None:
    parent_socket = socket.socket(fileno=int(sys.argv[1]))
    parent_socket.setblocking(True)
    if not (packet := parent_socket.recv(messages.MAX_PACKET_SIZE)):
        return  # The parent has exited before it could send the settings.
    settings = msgspec.msgpack.decode(packet, type=messages.LauncherSettings)
    directory = Path(settings.directory)
    configure_logging("launcher", get_log_file(directory, "launcher"))
    raise_open_file_limit()
    forker = _NodeForker(parent_socket, settings)
    # After the fork server's start, because it imports the store.
    from caravel.cluster.provisioning import remove_cluster_directory, remove_continuity_markers

    # A collection in a node would write to every inherited object and so copy its page.
    gc.freeze()
    try:
        with contextlib.suppress(ConnectionResetError):
            forker.serve_commands()
    finally:
        # Nobody may be reading any more, so further events must fail instead of blocking.
        parent_socket.shutdown(socket.SHUT_WR)
        forker.stop_descendants()
        if settings.is_temporary:
            remove_cluster_directory(directory)
        elif settings.holds_directory_lock:
            remove_continuity_markers(directory)


if __name__ == "__main__":
    main()
