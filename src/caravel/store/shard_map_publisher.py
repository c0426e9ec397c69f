"""Keeps the shard map of each connected client current, whichever requests it sends."""

import asyncio
from collections.abc import Callable
from weakref import WeakSet

from caravel.protocol.client_messages import ShardMap
from caravel.transport.connection import Connection

POLL_INTERVAL_S = 0.2


class ShardMapPublisher:
    def __init__(self, get_shards: Callable[[], list[list[str]]]) -> None:
        self._get_shards = get_shards
        self._subscribers: WeakSet[Connection] = WeakSet()
        self._message = ShardMap([])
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
        if (shards := self._get_shards()) != self._message.shards:
            self._message = ShardMap(shards)
            for connection in list(self._subscribers):
                connection.send(self._message)
