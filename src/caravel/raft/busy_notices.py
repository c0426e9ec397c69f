"""Tells peers that this replica's event loop is computing, so that they start no election.

One log entry can take seconds to apply. A paused, partitioned or blocked replica sends nothing, so
its failure is detected as fast as without notices. See journal/largest-runs.md.
"""

import asyncio
import contextlib
import threading
import time
from typing import NamedTuple

from caravel.raft.wire import CHANNEL, BusyNotice, Hello, WireMessage
from caravel.transport.connection import CONNECT_ERRORS, Connection, open_connection
from caravel.transport.credentials import Credentials

NOTICE_INTERVAL_S = 0.15
RECONNECT_INTERVAL_S = 0.5
# An infinite loop must not keep its shard without a working leader.
MAX_BUSY_DURATION_S = 10.0
MIN_BUSY_CPU_FRACTION = 0.05


class LoopTick(NamedTuple):
    """The replica's state when its event loop last ran a timer."""

    time: float
    term: int
    hellos: dict[str, Hello]  # By peer address.


class BusyNotifier:
    """Has its own thread, event loop and connections. Its owner replaces `last_tick`."""

    def __init__(self, credentials: Credentials) -> None:
        self.last_tick = LoopTick(0.0, 0, {})
        self.last_busy_time = 0.0
        self._credentials = credentials
        self._is_closed = False
        self._connections: set[Connection] = set()

    def start(self) -> None:
        coroutine = self._monitor_loop()
        threading.Thread(
            target=asyncio.run, args=[coroutine], name="raft-busy", daemon=True
        ).start()

    def close(self) -> None:
        self._is_closed = True

    async def _monitor_loop(self) -> None:
        hellos: dict[str, Hello] = {}
        tasks: list[asyncio.Task[None]] = []
        while not self._is_closed:
            if self.last_tick.hellos != hellos:
                hellos = self.last_tick.hellos
                for task in tasks:
                    task.cancel()
                tasks = [
                    asyncio.create_task(self._maintain_connection(*item)) for item in hellos.items()
                ]
            cpu_time_s = time.process_time()
            await asyncio.sleep(NOTICE_INTERVAL_S)
            tick, cpu_fraction = (
                self.last_tick,
                (time.process_time() - cpu_time_s) / NOTICE_INTERVAL_S,
            )
            is_stalled = NOTICE_INTERVAL_S < time.monotonic() - tick.time < MAX_BUSY_DURATION_S
            if is_stalled and cpu_fraction > MIN_BUSY_CPU_FRACTION and not self._is_closed:
                self.last_busy_time = time.monotonic()
                for connection in self._connections:
                    connection.send(BusyNotice(tick.term), expects_more=False)

    async def _maintain_connection(self, address: str, hello: Hello) -> None:
        while True:
            closed = asyncio.Event()
            with contextlib.suppress(*CONNECT_ERRORS):
                connection = await open_connection(
                    address, self._credentials, CHANNEL, WireMessage, lambda _: None, closed.set
                )
                connection.send(hello)
                self._connections.add(connection)
                try:
                    await closed.wait()
                finally:
                    self._connections.remove(connection)
                    connection.transport.abort()
            await asyncio.sleep(RECONNECT_INTERVAL_S)
