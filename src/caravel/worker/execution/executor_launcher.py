"""Obtains new executors from the machine's fork server."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket

import msgspec

from caravel.executor.fork_server import read_fork_server_pid
from caravel.executor.templates.pauses import kill_if_paused
from caravel.executor.templates.sockets import get_peer_pid
from caravel.executor.templates.spawn_requests import create_request_socket, get_client_socket_path
from caravel.protocol.executor_messages import ExecutorGreeting
from caravel.protocol.template_messages import SpawnerAddress, SpawnerRequest, encode_line
from caravel.worker.execution.batch_channel import BatchChannel
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.executor_connection import ExecutorConnection, connect_socket
from caravel.worker.execution.executor_orders import ExecutorOrder

# The repeated request also tells the fork server that the template is in use.
_ADDRESS_LIFETIME_S = 10.0
_MAX_REPLY_SIZE = 1024

_decode_greeting = msgspec.msgpack.Decoder(ExecutorGreeting).decode
_decode_address = msgspec.json.Decoder(SpawnerAddress).decode


class ExecutorLauncher:
    """Its methods raise `OSError`."""

    def __init__(self, fork_server_path: str, arena_descriptor: int) -> None:
        self._path = fork_server_path
        self._arena_descriptor = arena_descriptor
        self._loop = asyncio.get_running_loop()
        self._lookups: dict[SpawnerRequest, asyncio.Task[SpawnerAddress]] = {}
        self._expiry_time = 0.0
        self._coroutines = CoroutineGroups()

    def close(self) -> None:
        self._coroutines.cancel_all()

    async def find_spawner(self, request: SpawnerRequest) -> SpawnerAddress:
        """Wait until the machine has a template for `request`."""
        if self._loop.time() >= self._expiry_time:
            self.forget_spawners()
        if (lookup := self._lookups.get(request)) is None:
            lookup = self._lookups[request] = self._loop.create_task(self._send_request(request))
        return await lookup

    def forget_spawners(self) -> None:
        self._lookups = {key: task for key, task in self._lookups.items() if not task.done()}
        self._expiry_time = self._loop.time() + _ADDRESS_LIFETIME_S

    async def _send_request(self, request: SpawnerRequest) -> SpawnerAddress:
        pid = read_fork_server_pid(self._path)
        with socket.socket(socket.AF_UNIX) as connection, kill_if_paused(pid):
            await connect_socket(connection, self._path)
            await self._loop.sock_sendall(connection, encode_line(request))
            return _decode_address(await self._receive_reply(connection))

    async def spawn_executor(
        self, spawner: SpawnerAddress, order: ExecutorOrder, may_use_client_spawner: bool
    ) -> ExecutorConnection:
        if may_use_client_spawner and order.client_digest:
            client_path = get_client_socket_path(spawner.path, order.client_digest)
            # A connection is refused once the client's spawner has failed to load its code.
            with contextlib.suppress(ConnectionError):
                for path in (client_path, spawner.path, client_path):
                    with contextlib.suppress(FileNotFoundError):
                        if executor := await self._request_executor(path, order):
                            return executor
        executor = await self._request_executor(spawner.path, None)
        assert executor is not None
        return executor

    async def _request_executor(
        self, path: str, order: ExecutorOrder | None
    ) -> ExecutorConnection | None:
        """Return None if the spawner refers to that of the client."""
        names = (order.client_digest, order.function_id) if order else (b"", b"")
        connection, executor = create_request_socket(*names), None
        try:
            await connect_socket(connection, path)
            with kill_if_paused(get_peer_pid(connection)):
                greeting = _decode_greeting(await self._receive_reply(connection))
            if order and greeting.code_socket_path:
                self._coroutines.start_coroutine("code", self._send_code(greeting, order))
            if greeting.pid:
                executor = self._send_descriptors(connection, greeting)
        finally:
            if executor is None:
                connection.close()
        return executor

    def _send_descriptors(
        self, connection: socket.socket, greeting: ExecutorGreeting
    ) -> ExecutorConnection:
        with contextlib.ExitStack() as executor_ends, contextlib.ExitStack() as worker_ends:
            log_reader, log_writer = os.pipe()
            worker_ends.callback(os.close, log_reader)
            executor_ends.callback(os.close, log_writer)
            liveness_reader, liveness_writer = os.pipe()
            worker_ends.callback(os.close, liveness_writer)
            executor_ends.callback(os.close, liveness_reader)
            _arm_liveness_pipe(liveness_reader, greeting.pid)
            batch_channel = BatchChannel()
            worker_ends.callback(batch_channel.close)
            batch_descriptor = batch_channel.executor_end.fileno()
            descriptors = [self._arena_descriptor, log_writer, liveness_reader, batch_descriptor]
            socket.send_fds(connection, [b"\0"], descriptors)
            worker_ends.pop_all()
        return ExecutorConnection(connection, greeting, log_reader, liveness_writer, batch_channel)

    async def _send_code(self, greeting: ExecutorGreeting, order: ExecutorOrder) -> None:
        # After an error, the client's spawner asks again.
        with (
            contextlib.suppress(OSError),
            create_request_socket(order.client_digest, b"") as connection,
        ):
            connection.connect(greeting.code_socket_path)
            await self._loop.sock_sendall(connection, msgspec.msgpack.encode(order.load_request))

    async def _receive_reply(self, connection: socket.socket) -> bytes:
        if data := await self._loop.sock_recv(connection, _MAX_REPLY_SIZE):
            return data
        raise ConnectionResetError("the fork server has exited or cannot fork")


def _arm_liveness_pipe(reader_descriptor: int, process_group_id: int) -> None:
    """Have the kernel kill the process group when the write end of the pipe closes.

    Signal-driven I/O needs no thread and no GIL, and does not depend on the fork server.
    """
    fcntl.fcntl(reader_descriptor, fcntl.F_SETOWN, -process_group_id)
    fcntl.fcntl(reader_descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(reader_descriptor, fcntl.F_SETFL, os.O_ASYNC)
