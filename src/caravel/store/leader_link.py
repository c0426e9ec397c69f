"""A connection that follows the leader of one shard."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from caravel.protocol.client_messages import Redirect
from caravel.protocol.errors import CaravelError
from caravel.store.probe import probe_replica
from caravel.transport.connection import Connection, open_connection
from caravel.transport.credentials import Credentials

# After this much silence the link asks the other replicas whether one of them leads. It keeps the
# connection meanwhile, because a busy leader takes a closed connection for a lost worker.
PROBE_AFTER_SILENCE_S = 0.6
# A probe waits at the follower. Polling by 1,000 workers would keep followers from voting.
PROBE_WAIT_S = 4.0
RECONNECT_AFTER_SILENCE_S = 10.0
MIN_CONNECT_TIMEOUT_S = 0.7
MAX_CONNECT_TIMEOUT_S = 5.0
MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 0.3


class LeaderLink:
    """Finds the leader, and reconnects after a close, a redirect or silence.

    `on_connect` fires for each new connection and must resend whatever is unanswered. Silence
    counts from the first message sent after the last message received.
    """

    def __init__(
        self,
        addresses: list[str],
        credentials: Credentials,
        channel: str,
        message_type: Any,
        on_connect: Callable[[], None],
        on_message: Callable[[Any], None],
    ) -> None:
        self.addresses = addresses
        # Called when most replicas reject the credentials or the version. The link keeps trying.
        self.on_fatal_error: Callable[[CaravelError], None] = lambda error: None
        self._credentials = credentials
        self._channel = channel
        self._message_type = message_type
        self._on_connect = on_connect
        self._on_message = on_message
        self._address = addresses[0]
        self._connection: Connection | None = None
        self._task: asyncio.Task[None] | None = None  # Connects or probes.
        self._silence_timer: asyncio.TimerHandle | None = None
        self._silent_since: float | None = None
        self._generation = 0  # Callbacks of earlier connections are ignored.
        self._attempt_count = 0  # Since a leader last answered.
        self._rejecting_addresses: set[str] = set()
        self._is_closed = False

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def start(self) -> None:
        """Start connecting, unless already started."""
        if self._task is None:
            self.reconnect()

    def send(self, message: Any) -> None:
        """Send `message`, or drop it while disconnected."""
        if self._connection is None:
            return
        if self._silent_since is None:
            self._silent_since = time.monotonic()
            if self._silence_timer is None:
                self._schedule_silence_check(PROBE_AFTER_SILENCE_S)
        self._connection.send(message)

    def flush(self) -> None:
        if self._connection is not None:
            self._connection.flush()

    def reconnect(self) -> None:
        self._switch_to(self._address)

    def close(self) -> None:
        self._is_closed = True
        self._disconnect()

    def _disconnect(self) -> None:
        self._generation += 1
        self._silent_since = None
        if self._silence_timer is not None:
            self._silence_timer.cancel()
            self._silence_timer = None
        if self._task is not None:
            self._task.cancel()
        connection, self._connection = self._connection, None
        if connection is not None:
            connection.close()

    def _switch_to(self, address: str) -> None:
        if not self._is_closed:
            self._disconnect()
            self._address = address
            self._start_task(self._connect(self._generation))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._task = asyncio.get_running_loop().create_task(coroutine)

    def _get_next_address(self) -> str:
        if self._address not in self.addresses:
            return random.choice(self.addresses)
        return self.addresses[(self.addresses.index(self._address) + 1) % len(self.addresses)]

    async def _connect(self, generation: int) -> None:
        def handle_message(message: Any) -> None:
            if generation != self._generation:
                return
            if type(message) is Redirect:
                self._switch_to(message.leader_address or self._get_next_address())
                return
            self._silent_since = None
            self._attempt_count = 0
            self._on_message(message)

        def handle_close() -> None:
            if generation == self._generation and self._connection is not None:
                was_leader = self._attempt_count == 0
                self._switch_to(self._address if was_leader else self._get_next_address())

        timeout_s = MIN_CONNECT_TIMEOUT_S
        while self._connection is None:
            await self._wait_for_backoff()
            try:
                self._connection = await open_connection(
                    self._address,
                    self._credentials,
                    self._channel,
                    self._message_type,
                    handle_message,
                    handle_close,
                    timeout_s=timeout_s,
                )
            except (OSError, CaravelError) as error:
                if isinstance(error, TimeoutError):
                    timeout_s = min(timeout_s * 1.3, MAX_CONNECT_TIMEOUT_S)
                elif isinstance(error, CaravelError):
                    self._record_rejection(error)
                self._address = self._get_next_address()
        self._rejecting_addresses.discard(self._address)
        self._on_connect()

    def _record_rejection(self, error: CaravelError) -> None:
        # One rejection proves nothing: another process may have taken a stopped replica's port.
        self._rejecting_addresses &= set(self.addresses)
        self._rejecting_addresses.add(self._address)
        if 2 * len(self._rejecting_addresses) > len(self.addresses):
            self.on_fatal_error(error)

    async def _wait_for_backoff(self) -> None:
        self._attempt_count += 1
        excess_count = self._attempt_count - len(self.addresses)
        if excess_count > 0:
            backoff_s = min(MIN_BACKOFF_S * excess_count, MAX_BACKOFF_S)
            await asyncio.sleep(backoff_s * random.uniform(0.5, 1.5))

    def _schedule_silence_check(self, delay_s: float) -> None:
        self._silence_timer = asyncio.get_running_loop().call_later(delay_s, self._check_silence)

    def _check_silence(self) -> None:
        self._silence_timer = None
        if self._silent_since is None:
            return
        remaining_s = self._silent_since + PROBE_AFTER_SILENCE_S - time.monotonic()
        if remaining_s <= 0 and self._task is not None and self._task.done():
            self._start_task(self._search_for_leader(self._silent_since))
        self._schedule_silence_check(max(remaining_s, MAX_BACKOFF_S))

    async def _search_for_leader(self, silent_since: float) -> None:
        # The delay also lets a process that was itself paused read its pending replies.
        await asyncio.sleep(random.uniform(MIN_BACKOFF_S, 5 * MIN_BACKOFF_S))
        if self._silent_since != silent_since:
            return
        other_addresses = [address for address in self.addresses if address != self._address]
        await asyncio.gather(*map(self._switch_if_leader, other_addresses))
        silence_s = time.monotonic() - silent_since
        if self._silent_since == silent_since and silence_s > RECONNECT_AFTER_SILENCE_S:
            self._switch_to(self._get_next_address())

    async def _switch_if_leader(self, address: str) -> None:
        with contextlib.suppress(OSError, CaravelError):
            status = await probe_replica(
                address, self._credentials, MAX_CONNECT_TIMEOUT_S, PROBE_WAIT_S
            )
            if status.is_leader and self._silent_since is not None:
                self._switch_to(address)
