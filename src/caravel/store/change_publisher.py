"""Keeps a value current at each connected client or worker, whichever requests it sends."""

import asyncio
from collections.abc import Callable
from weakref import WeakSet

from caravel.protocol.structs import Message
from caravel.transport.connection import Connection

POLL_INTERVAL_S = 0.2


class ChangePublisher:
    def __init__(self, build_message: Callable[[], Message]) -> None:
        self._build_message = build_message
        self._subscribers: WeakSet[Connection] = WeakSet()
        self._message = build_message()
        self._poll_periodically()

    def add_subscriber(self, connection: Connection) -> None:
        if connection not in self._subscribers:
            self._publish_change()
            self._subscribers.add(connection)
            connection.send(self._message)

    def _poll_periodically(self) -> None:
        asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._poll_periodically)
        self._publish_change()

    def _publish_change(self) -> None:
        if (message := self._build_message()) != self._message:
            self._message = message
            for connection in list(self._subscribers):
                connection.send(message)
