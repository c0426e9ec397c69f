"""Obtains new executors from the machine's fork server, or from its replacement."""

import asyncio
import contextlib
import fcntl
import logging
import os
import signal
import socket

import msgspec

from caravel.executor.fork_server import ForkServer, start_fork_server
from caravel.protocol.executor_messages import ExecutorGreeting, ExecutorSettings
from caravel.worker.execution.batch_channel import BatchChannel
from caravel.worker.execution.executor_connection import ExecutorConnection, connect_socket

logger = logging.getLogger(__name__)

_decode_greeting = msgspec.msgpack.Decoder(ExecutorGreeting).decode


class ExecutorLauncher:
    def __init__(
        self, fork_server_path: str, settings: ExecutorSettings, arena_descriptor: int
    ) -> None:
        self._path = fork_server_path
        self._settings = settings
        self._arena_descriptor = arena_descriptor
        self._own_fork_server: ForkServer | None = None

    async def spawn_executor(self) -> ExecutorConnection:
        """Raise `OSError` if no executor starts."""
        path = self._path
        with contextlib.suppress(ConnectionRefusedError, FileNotFoundError):
            return await _request_executor(path, self._settings, self._arena_descriptor)
        if path == self._path:  # Otherwise a concurrent call has replaced the fork server.
            logger.warning("the fork server at %s is gone; starting another", path)
            self.stop_own_fork_server()
            self._own_fork_server = start_fork_server()
            self._path = self._own_fork_server.path
        return await _request_executor(self._path, self._settings, self._arena_descriptor)

    def stop_own_fork_server(self) -> None:
        if self._own_fork_server is not None:
            self._own_fork_server.stop()
            self._own_fork_server = None


async def _request_executor(
    fork_server_path: str, settings: ExecutorSettings, arena_descriptor: int
) -> ExecutorConnection:
    """Have the fork server start an executor. Raise `OSError` if it does not."""
    with contextlib.ExitStack() as executor_ends, contextlib.ExitStack() as worker_ends:
        connection = worker_ends.enter_context(socket.socket(socket.AF_UNIX))
        await connect_socket(connection, fork_server_path)
        connection.send(msgspec.msgpack.encode(settings))
        data = await asyncio.get_running_loop().sock_recv(connection, 1024)
        if not data:
            raise ConnectionResetError(f"the fork server at {fork_server_path} could not fork")
        greeting = _decode_greeting(data)
        log_reader, log_writer = os.pipe()
        worker_ends.callback(os.close, log_reader)
        executor_ends.callback(os.close, log_writer)
        liveness_reader, liveness_writer = os.pipe()
        worker_ends.callback(os.close, liveness_writer)
        executor_ends.callback(os.close, liveness_reader)
        _arm_liveness_pipe(liveness_reader, greeting.pid)
        batch_channel = worker_ends.enter_context(contextlib.closing(BatchChannel()))
        batch_descriptor = batch_channel.executor_end.fileno()
        descriptors = [arena_descriptor, log_writer, liveness_reader, batch_descriptor]
        socket.send_fds(connection, [b"\0"], descriptors)
        worker_ends.pop_all()
    return ExecutorConnection(connection, greeting, log_reader, liveness_writer, batch_channel)


def _arm_liveness_pipe(reader_descriptor: int, process_group_id: int) -> None:
    """Have the kernel kill the process group when the write end of the pipe closes.

    Signal-driven I/O needs no thread and no GIL, and does not depend on the fork server.
    """
    fcntl.fcntl(reader_descriptor, fcntl.F_SETOWN, -process_group_id)
    fcntl.fcntl(reader_descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(reader_descriptor, fcntl.F_SETFL, os.O_ASYNC)
