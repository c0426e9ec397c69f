"""Answers `request_confirmation` for the child processes of one executor."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable

from caravel.executor.templates.sockets import get_peer_pid, open_listener
from caravel.task_io.task_hooks import build_confirmation_address


class ChildConfirmations:
    """A request is a connection, and its confirmation is the end of that connection."""

    def __init__(self, executor_pid: int, on_request: Callable[[Callable[[], None]], None]) -> None:
        self._executor_pid = executor_pid
        self._on_request = on_request
        self._connections: set[socket.socket] = set()
        self._loop = asyncio.get_running_loop()
        self._listener: socket.socket | None = None
        with contextlib.suppress(OSError):  # Another PID namespace may have the address.
            self._listener = open_listener(build_confirmation_address(executor_pid))
            self._listener.setblocking(False)
            self._loop.add_reader(self._listener, self._accept_request, self._listener)

    def _accept_request(self, listener: socket.socket) -> None:
        try:
            connection, _ = listener.accept()
        except OSError:
            return
        self._connections.add(connection)

        def close_connection() -> None:
            self._connections.discard(connection)
            connection.close()

        is_child = False
        with contextlib.suppress(OSError):  # Any process of this machine can connect.
            is_child = os.getpgid(get_peer_pid(connection)) == self._executor_pid
        if is_child:
            self._on_request(close_connection)
        else:
            close_connection()

    def release_requests(self) -> None:
        """The task has ended, so no answer follows. Its remaining children belong to no task."""
        while self._connections:
            self._connections.pop().close()

    def close(self) -> None:
        """Kill the executor's process group first."""
        self.release_requests()
        if self._listener is not None:
            self._loop.remove_reader(self._listener)
            self._listener.close()
            self._listener = None
