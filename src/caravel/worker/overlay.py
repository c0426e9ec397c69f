"""A worker's connections to a bounded, symmetric, random set of neighbors."""

import asyncio
import functools
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.peer_messages import (
    PEER_CHANNEL,
    HandOver,
    Hello,
    Leave,
    PeerMessage,
    Ping,
    PlacementMessage,
    Pull,
)
from caravel.protocol.worker_messages import Delegate, Membership
from caravel.transport.connection import CONNECT_ERRORS, Connection, open_connection
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener

MIN_NEIGHBOR_COUNT = 14
MAX_NEIGHBOR_COUNT = 20
# A delegation to a peer that has been silent this long asks for a reply.
PING_AFTER_SILENCE_S = 3.0
REPLY_TIMEOUT_S = 1.2
CONNECT_TIMEOUT_S = 3.0
MAX_UNSENT_MESSAGE_COUNT = 64


@dataclass(slots=True, eq=False)
class _Link:
    peer_id: WorkerId = ""  # Empty until an accepted connection has sent `Hello`.
    connection: Connection | None = None
    unsent_messages: list[PeerMessage] = field(default_factory=list)
    last_heard_at: float = 0.0
    reply_due_at: float | None = None
    is_leaving: bool = False


class Overlay:
    def __init__(self, worker_id: WorkerId, credentials: Credentials, listener: Listener) -> None:
        self.on_placement_message: Callable[[WorkerId, PlacementMessage], None]
        self.on_hand_over: Callable[[WorkerId, HandOver], None]
        self.on_neighbor_added: Callable[[WorkerId], None]
        self.on_neighbor_removed: Callable[[WorkerId], None]
        self.neighbor_ids: set[WorkerId] = set()
        self.sent_message_count = 0
        self._worker_id = worker_id
        self._credentials = credentials
        self._loop = asyncio.get_running_loop()
        self._links: dict[WorkerId, _Link] = {}
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._worker_count = 1
        self._is_leaving = self._is_closed = False
        listener.add_channel(PEER_CHANNEL, PeerMessage, self._accept_connection)

    def needs_peers(self) -> bool:
        # The worker count excludes draining workers.
        peer_count = self._worker_count if self._is_leaving else self._worker_count - 1
        return len(self.neighbor_ids) < min(MIN_NEIGHBOR_COUNT, peer_count)

    def handle_membership(self, membership: Membership) -> None:
        self._worker_count = membership.worker_count
        for peer_id in membership.peer_ids:
            if sum([not link.is_leaving for link in self._links.values()]) >= MIN_NEIGHBOR_COUNT:
                break
            if peer_id not in self._links and peer_id != self._worker_id:
                self._open_link(peer_id)

    def send_message(self, peer_id: WorkerId, message: PeerMessage) -> None:
        self.sent_message_count += 1
        link = self._links.get(peer_id) or self._open_link(peer_id)
        if link.connection is None:
            if len(link.unsent_messages) < MAX_UNSENT_MESSAGE_COUNT:
                link.unsent_messages.append(message)
            return
        link.connection.send(message, expects_more=False)
        if link.reply_due_at is None and isinstance(message, (Pull, Delegate)):
            now = self._loop.time()
            if isinstance(message, Pull):
                link.reply_due_at = now + REPLY_TIMEOUT_S
            elif now - link.last_heard_at > PING_AFTER_SILENCE_S:
                link.connection.send(Ping(is_reply=False))
                link.reply_due_at = now + REPLY_TIMEOUT_S

    def close_silent_links(self) -> None:
        now = self._loop.time()
        for link in list(self._links.values()):
            if link.reply_due_at is not None and link.reply_due_at < now:
                self._close_link(link)

    def announce_leave(self) -> None:
        self._is_leaving = True
        for peer_id in self._links:
            self.send_message(peer_id, Leave())

    def close(self) -> None:
        """Deliver no further message, also from a connection that is still being established."""
        self._is_closed = True
        for link in list(self._links.values()):
            self._close_link(link)

    def _open_link(self, peer_id: WorkerId) -> _Link:
        link = self._links[peer_id] = _Link(peer_id)
        task = self._loop.create_task(self._connect_link(link))
        self._connect_tasks.add(task)
        task.add_done_callback(self._connect_tasks.discard)
        return link

    async def _connect_link(self, link: _Link) -> None:
        try:
            link.connection = await open_connection(
                get_worker_address(link.peer_id),
                self._credentials,
                PEER_CHANNEL,
                PeerMessage,
                functools.partial(self._handle_message, link),
                lambda: self._close_link(link),
                CONNECT_TIMEOUT_S,
            )
        except CONNECT_ERRORS:
            self._close_link(link)
            return
        if self._links.get(link.peer_id) is not link:
            self._close_link(link)
            return
        link.reply_due_at = self._loop.time() + CONNECT_TIMEOUT_S
        self._send_hello(link.connection)
        for message in link.unsent_messages:
            link.connection.send(message)
        link.unsent_messages.clear()

    def _accept_connection(self, connection: Connection) -> None:
        link = _Link(connection=connection)
        connection.on_message = functools.partial(self._handle_message, link)
        connection.on_close = lambda: self._close_link(link)
        self._send_hello(connection)

    def _send_hello(self, connection: Connection) -> None:
        connection.send(Hello(self._worker_id))
        if self._is_leaving:
            connection.send(Leave())

    def _handle_message(self, link: _Link, message: PeerMessage) -> None:
        if self._is_closed:
            return
        link.last_heard_at = self._loop.time()
        link.reply_due_at = None
        if isinstance(message, PlacementMessage):
            self.on_placement_message(link.peer_id, message)
        elif isinstance(message, Ping):
            if not message.is_reply and link.connection:
                link.connection.send(Ping(is_reply=True))
        elif isinstance(message, Hello):
            self._handle_hello(link, message.worker_id)
        elif isinstance(message, Leave):
            link.is_leaving = True
            self._remove_neighbor(link.peer_id)
        else:
            self.on_hand_over(link.peer_id, message)

    def _handle_hello(self, link: _Link, peer_id: WorkerId) -> None:
        if not link.peer_id:
            if other_link := self._links.get(peer_id):
                # Both sides connected at once. Both keep the connection from the lower ID.
                if self._worker_id < peer_id:
                    self._close_link(link)
                    return
                self._close_link(other_link)
            link.peer_id = peer_id
            self._links[peer_id] = link
        elif link.peer_id != peer_id:  # Another incarnation listens at the address.
            self._close_link(link)
            return
        if len(self.neighbor_ids) >= MAX_NEIGHBOR_COUNT:
            self._close_link(self._links[random.choice(list(self.neighbor_ids))])
        self.neighbor_ids.add(peer_id)
        self.on_neighbor_added(peer_id)

    def _close_link(self, link: _Link) -> None:
        if link.connection is not None:
            link.connection.close()
        if self._links.get(link.peer_id) is link:
            del self._links[link.peer_id]
            self._remove_neighbor(link.peer_id)

    def _remove_neighbor(self, peer_id: WorkerId) -> None:
        if peer_id in self.neighbor_ids:
            self.neighbor_ids.remove(peer_id)
            self.on_neighbor_removed(peer_id)
