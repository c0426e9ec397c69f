"""Connections between the replicas of one shard."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from caravel.protocol.membership import get_replica_index
from caravel.raft.background import BackgroundTasks
from caravel.raft.busy_notices import BusyNotifier, LoopTick
from caravel.raft.core import RaftCore
from caravel.raft.messages import CampaignRequest, KeepAliveRequest, Message, Reply
from caravel.raft.quorum import Voter
from caravel.raft.retirement_notices import send_retirement_notices
from caravel.raft.wire import (
    CHANNEL,
    BusyNotice,
    Hello,
    Purpose,
    Retired,
    RetirementNotice,
    WireMessage,
)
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
    """Requests leave on `outbound` or `keep_alive`."""

    address: str
    task: asyncio.Task[None] = field(init=False)
    outbound: Connection | None = None
    keep_alive: Connection | None = None
    unanswered_since: float | None = None
    last_reply: Reply | None = None
    reconnect: asyncio.Event = field(default_factory=asyncio.Event)

    def close_connections(self) -> None:
        for connection in filter(None, (self.outbound, self.keep_alive)):
            connection.close()
        self.outbound = self.keep_alive = self.last_reply = None


class PeerNetwork:
    """Keeps a connection to each other member, and drops messages while there is none.

    Only replies count in a quorum, and they arrive on connections to the members' addresses.
    """

    def __init__(self, identity: str, credentials: Credentials, callbacks: PeerCallbacks) -> None:
        self.refusal: Retired | None = None  # Unless a peer has sent a request since.
        self._identity = identity
        self._credentials = credentials
        self._callbacks = callbacks
        self._peers: dict[int, _Peer] = {}
        # A lagging replica also answers members that its log does not have yet.
        self._inbound: dict[tuple[int, str], Connection] = {}  # By member ID and address.
        self._reply_connections: dict[int, Connection] = {}
        self._notifier = BusyNotifier(credentials)
        self._is_running = False

    def start(self, core: RaftCore, tasks: BackgroundTasks) -> None:
        self._core, self._tasks, self._is_running = core, tasks, True
        self.update_peers()
        self._notifier.start()
        tasks.start(send_retirement_notices(self._identity, self._credentials, core.log))

    def close(self) -> None:
        self._notifier.close()
        self._is_running = False
        self._close_connections()

    def _close_connections(self) -> None:
        self._set_peers({})
        for connection in list(self._inbound.values()):
            connection.close()

    def update_peers(self) -> None:
        """Call this at each timer tick."""
        if not self._is_running:
            return
        self._set_peers({peer.member_id: peer.address for peer in self._core.list_peers()})
        hellos = {
            peer.address: self._build_hello(member_id, "busy_notices")
            for member_id, peer in self._peers.items()
        }
        self._notifier.last_tick = LoopTick(time.monotonic(), self._core.state.term, hellos)

    def _set_peers(self, addresses: dict[int, str]) -> None:
        for member_id, peer in list(self._peers.items()):
            if addresses.get(member_id) != peer.address:
                del self._peers[member_id]
                peer.task.cancel()
                peer.close_connections()
        for member_id in addresses.keys() - self._peers.keys():
            peer = self._peers[member_id] = _Peer(addresses[member_id])
            peer.task = self._tasks.start(self._maintain_connection(member_id, peer))

    def send(self, member_id: int, message: Message) -> None:
        connection = None
        if isinstance(message, Reply):
            connection = self._reply_connections.get(member_id)
        elif peer := self._peers.get(member_id):
            connection = peer.keep_alive if type(message) is KeepAliveRequest else peer.outbound
            if type(message) is not CampaignRequest:  # The only request that has no reply.
                self._check_reply_timeout(peer)
        if connection is not None:
            connection.send(message)
            connection.flush()

    def _check_reply_timeout(self, peer: _Peer) -> None:
        # After a partition, a new connection is much faster than TCP's retransmission backoff.
        now = time.monotonic()
        # A busy replica has read no reply.
        if peer.unanswered_since is None or peer.unanswered_since < self._notifier.last_busy_time:
            peer.unanswered_since = now
        elif peer.outbound is not None and now - peer.unanswered_since > REPLY_TIMEOUT_S:
            peer.outbound.close()

    def get_reachable_voters(self) -> list[Voter]:
        replies = filter(None, (peer.last_reply for peer in self._peers.values()))
        return list(map(self._core.assess_voter, replies))

    async def connect(
        self,
        member_id: int,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
        purpose: Purpose = "messages",
    ) -> Connection:
        if member_id not in self._peers:
            raise ConnectionAbortedError(f"{member_id=} is no longer a member")
        connection = await open_connection(
            self._peers[member_id].address,
            self._credentials,
            CHANNEL,
            WireMessage,
            on_message,
            on_close,
            CONNECT_TIMEOUT_S,
        )
        connection.send(self._build_hello(member_id, purpose))
        return connection

    def _build_hello(self, member_id: int, purpose: Purpose) -> Hello:
        core = self._core
        sender = core.member_id, core.address, core.log.membership.address_version
        return Hello(self._identity, *sender, member_id, purpose)

    async def _maintain_connection(self, member_id: int, peer: _Peer) -> None:
        last_error = ""
        while True:
            peer.reconnect.clear()
            closed = asyncio.Event()
            try:
                peer.outbound = await self.connect(
                    member_id, partial(self._handle_reply, peer), closed.set
                )
                peer.unanswered_since = None
                peer.keep_alive = await self.connect(
                    member_id, lambda _: None, closed.set, "keep_alive"
                )
            except CONNECT_ERRORS as error:
                if repr(error) != last_error:
                    last_error = repr(error)
                    level = logging.INFO if isinstance(error, OSError) else logging.WARNING
                    logger.log(level, "cannot connect to address=%s: %r", peer.address, error)
            else:
                last_error = ""
                self._callbacks.on_connect()
                await closed.wait()
            peer.close_connections()
            with suppress(TimeoutError):
                async with asyncio.timeout(RECONNECT_INTERVAL_S):
                    await peer.reconnect.wait()

    def _handle_reply(self, peer: _Peer, reply: Any) -> None:
        if type(reply) is Retired:
            if reply != self.refusal:
                logger.warning("a peer has this replica index at address=%s", reply.address)
            self.refusal = reply
            self._core.raise_min_membership_version(reply.membership_version)
            return
        peer.unanswered_since, peer.last_reply = None, reply
        self._callbacks.on_message(reply)

    def accept_connection(self, connection: Connection) -> None:
        connection.on_message = partial(self._handle_first_message, connection)

    def _handle_first_message(self, connection: Connection, message: WireMessage) -> None:
        if self._is_running:
            if isinstance(message, Hello) and self._admit_peer(connection, message):
                self._serve_peer(connection, message)
                return
            if isinstance(message, RetirementNotice) and message.identity == self._identity:
                self._core.raise_min_membership_version(message.membership_version)
        connection.close()

    def _serve_peer(self, connection: Connection, hello: Hello) -> None:
        if hello.purpose == "keep_alive":
            connection.on_message = self._callbacks.on_message
        elif hello.purpose == "busy_notices":
            connection.on_message = partial(self._handle_busy_notice, hello.sender_id)
        elif hello.purpose == "snapshot":
            self._callbacks.on_snapshot_connection(connection)
        else:
            sender = hello.sender_id, hello.sender_address
            if previous := self._inbound.get(sender):
                previous.close()
            self._inbound[sender] = self._reply_connections[hello.sender_id] = connection
            connection.on_message = partial(self._handle_request, connection)
            connection.on_close = partial(self._handle_close, sender, connection)
            if peer := self._peers.get(hello.sender_id):
                peer.reconnect.set()

    def _admit_peer(self, connection: Connection, hello: Hello) -> bool:
        core, member_id = self._core, self._core.member_id
        expected = self._identity, get_replica_index(member_id)
        received = hello.identity, get_replica_index(hello.recipient_id)
        if received != expected:
            logger.warning(
                "refusing a peer that dialed (identity, replica_index)=%r; "
                "this is %r; check the addresses in the cluster file",
                received,
                expected,
            )
            return False
        if core.is_peer_retired(hello.sender_id, hello.sender_address, hello.address_version):
            address = core.log.membership.list_addresses()[get_replica_index(hello.sender_id)]
            connection.send(Retired(address, core.log.get_committed_membership().version))
            return False
        is_accepted = core.accept_recipient_id(hello.recipient_id)
        if core.member_id != member_id:
            logger.info("adopted member_id=%d", core.member_id)
            self._close_connections()  # Their handshakes named the previous ID.
        return is_accepted

    def _handle_busy_notice(self, member_id: int, notice: BusyNotice) -> None:
        if peer := self._peers.get(member_id):
            peer.unanswered_since = None
            self._core.handle_peer_busy(member_id, notice.term, time.monotonic())

    def _handle_request(self, connection: Connection, message: Message) -> None:
        self._reply_connections[message.sender_id], self.refusal = connection, None
        self._callbacks.on_message(message)

    def _handle_close(self, sender: tuple[int, str], connection: Connection) -> None:
        member_id, _ = sender
        if self._inbound.get(sender) is connection:
            del self._inbound[sender]
        if self._reply_connections.get(member_id) is connection:
            del self._reply_connections[member_id]
            self._callbacks.on_disconnect(member_id)
