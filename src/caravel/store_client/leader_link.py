"""A connection that follows the leader of one shard."""

import asyncio
import functools
import logging
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from caravel.protocol.client_messages import MembershipVersion, Redirect
from caravel.protocol.errors import CaravelError
from caravel.protocol.limits import MAX_FRAME_SIZE
from caravel.store_client.standby import StandbyConnection
from caravel.transport.connection import Connection, open_connection
from caravel.transport.credentials import Credentials
from caravel.transport.framing import FrameError

logger = logging.getLogger(__name__)

# After this much silence the link makes sure of a standby connection to each other replica. It
# keeps its connection meanwhile, because a busy leader takes a closed one for a lost worker.
SEARCH_AFTER_SILENCE_S = 0.6
# While the silence lasts, they are replaced: a partition or a power loss does not close them.
STANDBY_RENEWAL_INTERVAL_S = 3.0
MIN_SWITCH_SILENCE_S = 0.2
# Handshakes by 1,000 workers would delay the election, so a link first waits for its winner.
PROMOTION_TIMEOUT_S = 0.4
RECONNECT_AFTER_SILENCE_S = 10.0
MIN_CONNECT_TIMEOUT_S = 0.7
MAX_CONNECT_TIMEOUT_S = 5.0
MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 0.3

_random = random.SystemRandom()  # The global generator belongs to the client's program.


class LeaderLink:
    """Finds the leader, and reconnects after a close, a redirect or silence.

    `on_connect` fires for each new connection and must resend whatever is unanswered. Silence
    counts from the first message sent after the last message received. With `is_polled`, the owner
    calls `poll_silence` about every `SEARCH_AFTER_SILENCE_S`, which saves a timer per link.

    No message is delivered from a leader below `min_membership_version`, which each leader raises.
    """

    def __init__(
        self,
        addresses: list[str],
        credentials: Credentials,
        channel: str,
        message_type: Any,
        on_connect: Callable[[], None],
        on_message: Callable[[Any], None],
        is_polled: bool = False,
        min_membership_version: int = 0,
    ) -> None:
        self.addresses = addresses
        self._min_membership_version = min_membership_version
        self._refused_version: int | None = None
        # Called when most replicas reject the credentials or the version. The link keeps trying.
        self.on_fatal_error: Callable[[CaravelError], None] = lambda error: None
        # See `Connection.on_send_error`.
        self.on_send_error: Callable[[Any, FrameError], bool] = lambda message, error: False
        # Called when another replica claims to lead. Afterwards, a message must await its reply.
        self.request_reply: Callable[[], None] | None = None
        self.max_frame_size = MAX_FRAME_SIZE
        self._is_polled = is_polled
        self._credentials = credentials
        self._channel = channel
        self._message_type = message_type
        self._on_connect = on_connect
        self._on_message = on_message
        self._address = addresses[0]
        self._connection: Connection | None = None
        self._task: asyncio.Task[None] | None = None  # Connects, or searches for the leader.
        self._standbys: dict[str, StandbyConnection] = {}
        self._renewed_at = self._transfer_progress_at = 0.0
        self._silence_timer: asyncio.TimerHandle | None = None
        self._silent_since: float | None = None
        self._attempt_count = 0  # Since a leader last answered.
        # It survives redirects. Otherwise, a leader with a longer accept queue than the minimum
        # would only ever answer handshakes that their callers have abandoned.
        self._connect_timeout_s = MIN_CONNECT_TIMEOUT_S
        self._rejecting_addresses: set[str] = set()
        self._is_closed = False

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def raise_min_membership_version(self, version: int) -> None:
        self._min_membership_version = max(self._min_membership_version, version)

    def start(self) -> None:
        """Start connecting, unless already started."""
        if self._task is None:
            self.reconnect()

    def send(self, message: Any, expects_reply: bool = True) -> None:
        """Send `message`, or drop it while disconnected."""
        if self._connection is None:
            return
        if expects_reply and self._silent_since is None:
            self._silent_since = time.monotonic()
            if self._silence_timer is None and not self._is_polled:
                self._schedule_silence_check(SEARCH_AFTER_SILENCE_S)
        self._connection.send(message)

    def poll_silence(self) -> None:
        if self._silence_timer is None and self._measure_silence_s() > MIN_SWITCH_SILENCE_S:
            self._check_silence()

    def _measure_silence_s(self) -> float:
        return 0.0 if self._silent_since is None else time.monotonic() - self._silent_since

    def flush(self) -> None:
        if self._connection is not None:
            self._connection.flush()

    def reconnect(self) -> None:
        self._switch_to(self._address)

    def close(self) -> None:
        self._is_closed = True
        self._disconnect()
        for standby in self._standbys.values():
            standby.close()

    def _disconnect(self) -> None:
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
            self._start_task(self._connect())

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._task = asyncio.get_running_loop().create_task(coroutine)

    def _get_next_address(self) -> str:
        if self._address not in self.addresses:
            return _random.choice(self.addresses)
        return self.addresses[(self.addresses.index(self._address) + 1) % len(self.addresses)]

    def _handle_message(self, message: Any) -> None:
        if type(message) is Redirect:
            self._switch_to(message.leader_address or self._get_next_address())
            return
        if type(message) is MembershipVersion:
            self._check_membership_version(message.version)
            return
        self._silent_since = None
        if self._attempt_count:
            self._attempt_count, self._connect_timeout_s = 0, MIN_CONNECT_TIMEOUT_S
            self._update_standbys(is_urgent=False)
        self._on_message(message)

    def _check_membership_version(self, version: int) -> None:
        self.raise_min_membership_version(version)
        if version == self._min_membership_version:
            return
        if version != self._refused_version:
            self._refused_version = version
            logger.warning(
                "refusing the leader at address=%s: membership_version=%d is older than "
                "min_membership_version=%d; if that machine was replaced, stop it",
                self._address,
                version,
                self._min_membership_version,
            )
        # The next address may be a follower of this leader, and would always redirect back to it.
        self._switch_to(_random.choice(self.addresses))

    def _handle_close(self, connection: Connection) -> None:
        if connection is self._connection:
            was_leader = self._attempt_count == 0
            self._switch_to(self._address if was_leader else self._get_next_address())

    def _use_connection(self, connection: Connection) -> None:
        self._connection = connection
        connection.has_send_window = True
        connection.set_max_frame_size(self.max_frame_size)
        connection.on_send_error = self.on_send_error
        connection.on_message = self._handle_message
        connection.on_close = functools.partial(self._handle_close, connection)
        self._rejecting_addresses.discard(self._address)
        self._on_connect()

    async def _connect(self) -> None:
        if self._use_promoted_standby():
            return
        if not self._attempt_count and any(item.is_connected for item in self._standbys.values()):
            await asyncio.sleep(PROMOTION_TIMEOUT_S)
        while True:
            await self._wait_for_backoff()
            try:
                connection = await open_connection(
                    self._address,
                    self._credentials,
                    self._channel,
                    self._message_type,
                    lambda message: None,
                    lambda: None,
                    timeout_s=self._connect_timeout_s,
                )
            except (OSError, CaravelError) as error:
                if isinstance(error, TimeoutError):
                    timeout_s = 1.3 * self._connect_timeout_s
                    self._connect_timeout_s = min(timeout_s, MAX_CONNECT_TIMEOUT_S)
                elif isinstance(error, CaravelError):
                    self._record_rejection(error)
                self._address = self._get_next_address()
            else:
                self._use_connection(connection)
                return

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
            await asyncio.sleep(backoff_s * _random.uniform(0.5, 1.5))

    def _schedule_silence_check(self, delay_s: float) -> None:
        self._silence_timer = asyncio.get_running_loop().call_later(delay_s, self._check_silence)

    def _check_silence(self) -> None:
        self._silence_timer = None
        if self._silent_since is None:
            return
        remaining_s = self._silent_since + SEARCH_AFTER_SILENCE_S - time.monotonic()
        if remaining_s <= 0 and self._task is not None and self._task.done():
            self._start_task(self._search_for_leader(self._silent_since))
        self._schedule_silence_check(max(remaining_s, MAX_BACKOFF_S))

    async def _search_for_leader(self, silent_since: float) -> None:
        # The delay also lets a process that was itself paused read its pending replies.
        await asyncio.sleep(_random.uniform(MIN_BACKOFF_S, 5 * MIN_BACKOFF_S))
        if self._silent_since != silent_since or self._use_promoted_standby():
            return
        now = time.monotonic()
        is_renewal_due = now - max(silent_since, self._renewed_at) > STANDBY_RENEWAL_INTERVAL_S
        if is_renewal_due or self._renewed_at < silent_since:
            self._renewed_at = now
            for address, standby in list(self._standbys.items()):
                if is_renewal_due or not standby.is_connected:
                    self._standbys.pop(address).close()
            self._update_standbys(is_urgent=True)
        if self._connection is not None and self._connection.poll_transfer_progress():
            self._transfer_progress_at = now  # A new connection would restart the transfer.
        if now - max(silent_since, self._transfer_progress_at) > RECONNECT_AFTER_SILENCE_S:
            self._switch_to(self._get_next_address())

    def _update_standbys(self, is_urgent: bool) -> None:
        addresses = set(self.addresses) - {self._address}
        for address in self._standbys.keys() - addresses:
            self._standbys.pop(address).close()
        for address in addresses - self._standbys.keys():
            self._standbys[address] = StandbyConnection(
                address,
                self._credentials,
                self._channel,
                self._message_type,
                self._handle_promotion,
                is_urgent,
            )

    def _handle_promotion(self) -> None:
        """An idle link would notice its leader's silence only after its owner's next request."""
        if self._leave_silent_leader():
            return
        if self.request_reply is not None:
            self.request_reply()
            self._silent_since = self._silent_since or time.monotonic()
        delay_s = MIN_SWITCH_SILENCE_S + MIN_BACKOFF_S
        asyncio.get_running_loop().call_later(delay_s, self._leave_silent_leader)

    def _leave_silent_leader(self) -> bool:
        # A deposed leader promotes connections too, so a leader that answers is never left.
        is_silent = self._connection is None or self._measure_silence_s() > MIN_SWITCH_SILENCE_S
        return is_silent and not self._is_closed and self._use_promoted_standby()

    def _use_promoted_standby(self) -> bool:
        for address, standby in self._standbys.items():
            is_current = self._connection is not None and address == self._address
            if standby.is_promoted and standby.is_connected and not is_current:
                self._disconnect()
                self._address = address
                self._attempt_count += 1
                self._use_connection(self._standbys.pop(address).take_connection())
                return True
        return False
