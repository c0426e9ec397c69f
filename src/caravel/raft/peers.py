"""Connections between the replicas of one shard."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from caravel.raft.background import BackgroundTasks
from caravel.raft.messages import CampaignRequest, KeepAliveRequest, Message, Reply
from caravel.raft.quorum import Voter
from caravel.raft.wire import CHANNEL, Hello, Purpose, WireMessage
from caravel.transport.connection import CONNECT_ERRORS, Connection, open_connection
from caravel.transport.credentials import Credentials

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 2.0
RECONNECT_INTERVAL_S = 0.2
REPLY_TIMEOUT_S = 5.0


@dataclass(frozen=True, slots=True)
class PeerCallbacks:
    on_message: Callable[[Message], None]
    on_connect: Callable[[], None]
    on_disconnect: Callable[[int], None]
    on_snapshot_connection: Callable[[Connection], None]


@dataclass(slots=True)
class _Peer:
    """Requests leave on `outbound` or `keep_alive`, and replies on `inbound`."""

    outbound: Connection | None = None
    keep_alive: Connection | None = None
    inbound: Connection | None = None
    unanswered_since: float | None = None
    last_reply: Reply | None = None
    reconnect: asyncio.Event = field(default_factory=asyncio.Event)


class PeerNetwork:
    """Keeps a connection to each other replica, and drops messages while there is none."""

    def __init__(
        self,
        identity: str,
        replica_index: int,
        addresses: list[str],
        credentials: Credentials,
        callbacks: PeerCallbacks,
    ) -> None:
        self.addresses = list(addresses)
        self._identity = identity
        self._replica_index = replica_index
        self._credentials = credentials
        self._callbacks = callbacks
        self._peers = {index: _Peer() for index in range(len(addresses)) if index != replica_index}
        self._is_running = False

    def start(self, tasks: BackgroundTasks) -> None:
        self._is_running = True
        for index in self._peers:
            tasks.start(self._maintain_connection(index))

    def close(self) -> None:
        self._is_running = False
        for peer in self._peers.values():
            for connection in filter(None, (peer.outbound, peer.keep_alive, peer.inbound)):
                connection.close()

    def send(self, index: int, message: Message) -> None:
        peer = self._peers[index]
        if isinstance(message, Reply):
            connection = peer.inbound
        else:
            connection = peer.keep_alive if type(message) is KeepAliveRequest else peer.outbound
            if type(message) is not CampaignRequest:  # The only request that has no reply.
                self._check_reply_timeout(peer)
        if connection is not None:
            connection.send(message)
            connection.flush()

    def _check_reply_timeout(self, peer: _Peer) -> None:
        # After a partition, a new connection is much faster than TCP's retransmission backoff.
        now = time.monotonic()
        if peer.unanswered_since is None:
            peer.unanswered_since = now
        elif peer.outbound is not None and now - peer.unanswered_since > REPLY_TIMEOUT_S:
            peer.outbound.close()

    def get_reachable_voters(self) -> list[Voter]:
        replies = filter(None, (peer.last_reply for peer in self._peers.values()))
        return [Voter(reply.sender_index, reply.sender_nonce, reply.trust) for reply in replies]

    async def connect(
        self,
        index: int,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
        purpose: Purpose = "messages",
    ) -> Connection:
        connection = await open_connection(
            self.addresses[index],
            self._credentials,
            CHANNEL,
            WireMessage,
            on_message,
            on_close,
            CONNECT_TIMEOUT_S,
        )
        connection.send(self._create_hello(index, purpose))
        return connection

    def _create_hello(self, recipient_index: int, purpose: Purpose = "messages") -> Hello:
        addresses = {
            index: address
            for index, address in enumerate(self.addresses)
            if index == self._replica_index or self._peers[index].inbound is not None
        }
        return Hello(
            self._identity,
            len(self.addresses),
            self._replica_index,
            recipient_index,
            addresses,
            purpose,
        )

    async def _maintain_connection(self, index: int) -> None:
        peer = self._peers[index]
        last_error = ""
        while True:
            peer.reconnect.clear()
            closed = asyncio.Event()
            try:
                peer.outbound = await self.connect(
                    index, partial(self._handle_reply, peer), closed.set
                )
                peer.unanswered_since = None
                peer.keep_alive = await self.connect(
                    index, lambda _: None, closed.set, "keep_alive"
                )
            except CONNECT_ERRORS as error:
                if repr(error) != last_error:
                    last_error = repr(error)
                    level = logging.INFO if isinstance(error, OSError) else logging.WARNING
                    logger.log(level, "cannot connect to replica_index=%d: %r", index, error)
            else:
                last_error = ""
                self._callbacks.on_connect()
                await closed.wait()
            for connection in filter(None, (peer.outbound, peer.keep_alive)):
                connection.close()
            peer.outbound = peer.keep_alive = peer.last_reply = None
            with suppress(TimeoutError):
                async with asyncio.timeout(RECONNECT_INTERVAL_S):
                    await peer.reconnect.wait()

    def _handle_reply(self, peer: _Peer, reply: Any) -> None:
        peer.unanswered_since, peer.last_reply = None, reply
        self._callbacks.on_message(reply)

    def accept_connection(self, connection: Connection) -> None:
        connection.on_message = partial(self._handle_first_message, connection)

    def _handle_first_message(self, connection: Connection, hello: WireMessage) -> None:
        if not self._is_running or not isinstance(hello, Hello):
            connection.close()
            return
        expected = self._identity, len(self.addresses), self._replica_index
        received = hello.identity, hello.replica_count, hello.recipient_index
        if received != expected or hello.sender_index not in self._peers:
            logger.warning(
                "refusing a peer that dialed (identity, replica_count, replica_index)=%r; "
                "this is %r; check the addresses in the cluster file",
                received,
                expected,
            )
            connection.close()
        elif hello.purpose == "keep_alive":
            connection.on_message = self._callbacks.on_message
        elif hello.purpose == "snapshot":
            self._callbacks.on_snapshot_connection(connection)
        else:
            peer = self._peers[hello.sender_index]
            if peer.inbound is not None:
                peer.inbound.close()
            peer.inbound = connection
            connection.on_message = self._handle_request
            connection.on_close = partial(self._handle_close, hello.sender_index, connection)
            peer.reconnect.set()
            self._adopt_addresses(hello)
            self._announce_addresses()

    def _handle_request(self, message: Message | Hello) -> None:
        if isinstance(message, Hello):
            self._adopt_addresses(message)
        else:
            self._callbacks.on_message(message)

    def _handle_close(self, index: int, connection: Connection) -> None:
        if self._peers[index].inbound is connection:
            self._peers[index].inbound = None
            self._callbacks.on_disconnect(index)

    def _adopt_addresses(self, hello: Hello) -> None:
        for index, address in hello.addresses.items():
            peer = self._peers.get(index)
            if peer is None or address == self.addresses[index]:
                continue
            # A relayed address lets two moved replicas find each other, but a direct one wins.
            if index == hello.sender_index or peer.inbound is None:
                logger.info("replica_index=%d moved to address=%s", index, address)
                self.addresses[index] = address
                peer.reconnect.set()
                if peer.outbound is not None:
                    peer.outbound.close()

    def _announce_addresses(self) -> None:
        for index, peer in self._peers.items():
            if peer.outbound is not None:
                peer.outbound.send(self._create_hello(index))
