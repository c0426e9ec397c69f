"""This leader's connections to the leaders of the other shards."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any

from caravel.protocol.client_messages import RequestBody
from caravel.protocol.leader_messages import (
    LEADER_CHANNEL,
    Acknowledgement,
    AddressReport,
    LeaderMessage,
    LeaderReply,
)
from caravel.store_client.connection import ShardConnection
from caravel.store_client.leader_link import LeaderLink
from caravel.transport.connection import Connection
from caravel.transport.credentials import Credentials
from caravel.transport.handshake import get_shard_channel

REQUEST_TIMEOUT_S = 30.0


class PeerLeaders:
    def __init__(
        self, shard_index: int, credentials: Credentials, get_shards: Callable[[], list[list[str]]]
    ) -> None:
        self.on_message: Callable[[LeaderMessage], None]
        self.on_acknowledgement: Callable[[int, Acknowledgement], None]
        self.has_key_fence: Callable[[int], bool]
        self._shard_index = shard_index
        self._credentials = credentials
        self._get_shards = get_shards
        self._links: dict[int, LeaderLink] = {}

    def accept_connection(self, connection: Connection) -> None:
        def handle_message(message: LeaderMessage) -> None:
            reply = Acknowledgement()
            if type(message) is AddressReport:
                reply.shard_count = len(self._get_shards())
                reply.has_key_fence = self.has_key_fence(message.shard_index)
            connection.send(reply)
            self.on_message(message)

        connection.on_message = handle_message

    def broadcast_message(self, message: LeaderMessage) -> None:
        for shard_index, addresses in enumerate(self._get_shards()):
            if shard_index == self._shard_index:
                continue
            if (link := self._links.get(shard_index)) is None:
                link = self._links[shard_index] = self._start_link(shard_index, addresses)
            link.addresses = addresses
            self.send_message(shard_index, message)

    def send_message(self, shard_index: int, message: LeaderMessage) -> None:
        """Drop `message` if the shard's leader is not connected."""
        if link := self._links.get(shard_index):
            link.send(message)

    async def call_shard(self, shard_index: int, body: RequestBody, result_type: Any = None) -> Any:
        """Send a client's request, which unlike a message is repeated until it is answered."""
        with contextlib.closing(self.connect_shard(shard_index)) as connection:
            return await connection.call(body, result_type, REQUEST_TIMEOUT_S)

    def connect_shard(self, shard_index: int) -> ShardConnection:
        """The caller closes the connection."""
        addresses = self._get_shards()[shard_index]
        return ShardConnection(addresses, self._credentials, shard_index=shard_index)

    def close(self) -> None:
        for link in self._links.values():
            link.close()

    def _start_link(self, shard_index: int, addresses: list[str]) -> LeaderLink:
        channel = get_shard_channel(LEADER_CHANNEL, shard_index)
        on_reply = functools.partial(self.on_acknowledgement, shard_index)
        link = LeaderLink(
            addresses, self._credentials, channel, LeaderReply, lambda: None, on_reply
        )
        link.start()
        return link
