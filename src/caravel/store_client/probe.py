"""A one-time status request to one store replica."""

import asyncio

import msgspec

from caravel.protocol.client_messages import (
    CLIENT_CHANNEL,
    ChangeMember,
    ErrorReply,
    GetReplicaStatus,
    ReplicaStatus,
    Reply,
    Request,
    StoreToClient,
)
from caravel.store_client.connection import decode_error
from caravel.transport.connection import open_connection
from caravel.transport.credentials import Credentials


async def probe_replica(
    address: str, credentials: Credentials, timeout_s: float = 2.0, checks_health: bool = True
) -> ReplicaStatus:
    """Return the status of the replica at `address`. Raises as `open_connection` does."""
    return await call_replica(address, credentials, GetReplicaStatus(checks_health), timeout_s)


async def call_replica(
    address: str, credentials: Credentials, body: GetReplicaStatus | ChangeMember, timeout_s: float
) -> ReplicaStatus:
    messages: asyncio.Queue[StoreToClient | None] = asyncio.Queue()
    async with asyncio.timeout(timeout_s):
        connection = await open_connection(
            address,
            credentials,
            CLIENT_CHANNEL,
            StoreToClient,
            messages.put_nowait,
            lambda: messages.put_nowait(None),
            timeout_s=timeout_s,
        )
        try:
            connection.send(Request(0, body))
            reply = await messages.get()
        finally:
            connection.close()
    if isinstance(reply, ErrorReply):
        raise decode_error(reply)
    if not isinstance(reply, Reply):
        raise ConnectionResetError(f"the replica at address={address} sent no status")
    return msgspec.msgpack.decode(reply.value, type=ReplicaStatus)
