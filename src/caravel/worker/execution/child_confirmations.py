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
        self._listeners: list[socket.socket] = []
        self._listens_for_new_files = False
        self._open_listener(is_new_file=False)

    def listen_for_new_files(self) -> None:
        """Call it before a speculative task starts. Until then such requests are refused."""
        if not self._listens_for_new_files:
            self._listens_for_new_files = True
            self._open_listener(is_new_file=True)

    def _open_listener(self, is_new_file: bool) -> None:
        with contextlib.suppress(OSError):  # Another PID namespace may have the address.
            listener = open_listener(build_confirmation_address(self._executor_pid, is_new_file))
            listener.setblocking(False)
            self._listeners.append(listener)
            self._loop.add_reader(listener, self._accept_request, listener)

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
        while self._listeners:
            self._loop.remove_reader(listener := self._listeners.pop())
            listener.close()
