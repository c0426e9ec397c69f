"""Idle connections to a shard's followers, so that a change of leader needs no handshake.

A replica sends one message on such a connection once it leads. From then on, it serves the
connection as one of the regular channel.
"""

import asyncio
import contextlib
import random
from collections.abc import Callable
from typing import Any

from caravel.transport.connection import CONNECT_ERRORS, Connection, open_connection
from caravel.transport.credentials import Credentials

# Spreads the handshakes of all workers. A short-lived client exits before it connects.
MIN_CONNECT_DELAY_S = 1.0
MAX_CONNECT_DELAY_S = 5.0
CONNECT_TIMEOUT_S = 5.0

_random = random.SystemRandom()  # The global generator belongs to the client's program.


def get_standby_channel(channel: str) -> str:
    return f"{channel}-standby"


class StandbyConnection:
    """Keeps a connection to the replica at `address`. `is_promoted` once the replica has led."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        channel: str,
        message_type: Any,
        on_promotion: Callable[[], None],
        is_urgent: bool,
    ) -> None:
        self._address = address
        self.is_promoted = False
        self._credentials = credentials
        self._channel = get_standby_channel(channel)
        self._message_type = message_type
        self._on_promotion = on_promotion
        self._connection: Connection | None = None
        self._task = asyncio.get_running_loop().create_task(self._maintain_connection(is_urgent))

    @property
    def is_connected(self) -> bool:
        return self._connection is not None and not self._connection.is_closed

    def take_connection(self) -> Connection:
        """End the standby, and return its connection. The caller replaces the callbacks."""
        assert self._connection is not None
        self._task.cancel()
        return self._connection

    def close(self) -> None:
        self._task.cancel()
        if self._connection is not None:
            self._connection.close()

    async def _maintain_connection(self, is_urgent: bool) -> None:
        if is_urgent:
            await self._connect_until_closed()
        while True:
            await asyncio.sleep(_random.uniform(MIN_CONNECT_DELAY_S, MAX_CONNECT_DELAY_S))
            await self._connect_until_closed()

    async def _connect_until_closed(self) -> None:
        self.is_promoted = False
        closed = asyncio.Event()
        with contextlib.suppress(*CONNECT_ERRORS):
            self._connection = await open_connection(
                self._address,
                self._credentials,
                self._channel,
                self._message_type,
                self._handle_message,
                closed.set,
                CONNECT_TIMEOUT_S,
            )
            await closed.wait()

    def _handle_message(self, _: Any) -> None:
        assert self._connection is not None
        if self.is_promoted:  # A redirect: the replica no longer leads.
            self._connection.close()
        else:
            self.is_promoted = True
            self._on_promotion()
