"""The worker's side of one executor process."""

import asyncio
import os
import socket
from collections.abc import Callable
from typing import NamedTuple, cast

from caravel.executor.templates.pauses import PauseDetector, kill_process_group
from caravel.protocol.executor_messages import (
    ExecuteTask,
    ExecutorGreeting,
    ExecutorReply,
    ExecutorRequest,
    FunctionKey,
    encode_frame,
    encode_task,
)
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import MIN_EXECUTOR_SIZE
from caravel.transport.framing import FrameDecoder, FrameError
from caravel.worker.execution.batch_channel import BatchChannel
from caravel.worker.execution.child_confirmations import ChildConfirmations
from caravel.worker.execution.fork_deadlocks import ForkDeadlockDetector
from caravel.worker.execution.task_log import TaskLog

_BACKLOG_RETRY_DELAY_S = 0.05
_EXIT_CODE_TIMEOUT_S = 2.0


class ExecutorKey(NamedTuple):
    """An executor serves only one."""

    owner: bytes | RunId  # The client's key, or else the run.
    environment_blob_id: BlobId | None
    cpu_count: int
    gpu_devices: tuple[str, ...] = ()


class ExecutorConnection(asyncio.Protocol):
    key: ExecutorKey
    on_reply: Callable[["ExecutorConnection", ExecutorReply], None]
    on_close: Callable[["ExecutorConnection"], None]
    child_confirmations: ChildConfirmations | None = None

    def __init__(
        self,
        connection: socket.socket,
        greeting: ExecutorGreeting,
        log_descriptor: int,
        liveness_descriptor: int,
        batch_channel: BatchChannel,
    ) -> None:
        self.pid = greeting.pid
        self.log = TaskLog(log_descriptor)
        self.batch_channel = batch_channel
        self.is_killed = False
        self.is_suspended = False  # Its worker has stopped it, or is about to.
        self.has_first_function = greeting.has_function
        self.has_environment = False
        self.loading_run_id: RunId | None = None  # Of a `LoadFunction` that no task has followed.
        self.exclusive_run_id: RunId | None = None  # It serves only this run, and ends with it.
        self.idle_since: float | None = None
        self.memory_size = MIN_EXECUTOR_SIZE
        self.spawner_share_size = greeting.spawner_share_size
        self.has_threads = False
        # The state of `ExecutorMonitor`.
        self.pause_detector = PauseDetector(self.pid)
        self.fork_deadlock_detector = ForkDeadlockDetector(self.pid)
        self.was_checked = False
        self.cpu_s = 0.0
        # Mirrors the executor's cache, least recently used first. False if a load may have failed.
        self.cached_functions: dict[FunctionKey, bool] = {}
        self._connection = connection
        self._exit_socket_path = greeting.exit_socket_path
        self._liveness_descriptor = liveness_descriptor
        self._decoder = FrameDecoder(ExecutorReply)
        self._transport: asyncio.Transport | None = None

    async def start_reading(self) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=self._connection)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            replies = self._decoder.decode_messages(data)
        except FrameError:
            self.kill()
            return
        for reply in replies:
            if not self.is_killed:
                self.on_reply(self, reply)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.on_close(self)

    def send(self, request: ExecutorRequest) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.writelines(
                encode_task(request) if type(request) is ExecuteTask else [encode_frame(request)]
            )

    def kill(self) -> None:
        """Kill the executor's process group. `on_close` follows when the executor has exited."""
        if self.is_killed:
            return
        self.is_killed = True
        # Closing the liveness pipe is not enough if user code has closed the other end.
        kill_process_group(self.pid)
        os.close(self._liveness_descriptor)

    def close(self) -> None:
        self.kill()
        self.log.close()
        self.batch_channel.close()
        if self.child_confirmations is not None:
            self.child_confirmations.close()
        if self._transport is not None:
            self._transport.abort()

    async def fetch_exit_code(self) -> int | None:
        """Return the exit code, negative for a signal, or None if the fork server is gone."""
        try:
            async with asyncio.timeout(_EXIT_CODE_TIMEOUT_S):
                with socket.socket(socket.AF_UNIX) as connection:
                    await connect_socket(connection, self._exit_socket_path)
                    connection.send(b"%d" % self.pid)
                    return int(await asyncio.get_running_loop().sock_recv(connection, 32))
        except (OSError, ValueError):
            return None


async def connect_socket(connection: socket.socket, path: str) -> None:
    # With a full backlog, a non-blocking Unix socket fails with EAGAIN and stays unconnected.
    connection.setblocking(False)
    while True:
        try:
            return connection.connect(path)
        except BlockingIOError:
            await asyncio.sleep(_BACKLOG_RETRY_DELAY_S)
