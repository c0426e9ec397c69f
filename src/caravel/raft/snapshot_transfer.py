"""Copies a snapshot directory to another replica, on a connection of its own."""

import asyncio
import os
from pathlib import Path

from caravel.protocol.errors import CorruptStateError
from caravel.protocol.limits import RAFT_SNAPSHOT_CHUNK_SIZE
from caravel.raft.messages import SnapshotRequest
from caravel.raft.peers import PeerNetwork
from caravel.raft.snapshots import compute_checksums
from caravel.raft.wire import SnapshotAcknowledgement, SnapshotChunk, SnapshotEnd, WireMessage
from caravel.transport.connection import Connection

# Covers the recipient's checksum pass over a history of several gigabytes.
TRANSFER_TIMEOUT_S = 30.0


class Inbox:
    """The next message of a connection on which the two sides take turns."""

    def __init__(self) -> None:
        self._message: WireMessage | None = None
        self._is_closed = False
        self._changed = asyncio.Event()

    def handle_message(self, message: WireMessage) -> None:
        self._message = message
        self._changed.set()

    def handle_close(self) -> None:
        self._is_closed = True
        self._changed.set()

    async def receive_message(self) -> WireMessage:
        if not self._is_closed:
            async with asyncio.timeout(TRANSFER_TIMEOUT_S):
                await self._changed.wait()
        self._changed.clear()
        message, self._message = self._message, None
        if message is None:
            raise ConnectionResetError("the peer closed the snapshot connection")
        return message


async def send_directory(
    network: PeerNetwork, member_id: int, directory: Path, request: SnapshotRequest
) -> None:
    checksums = await asyncio.to_thread(compute_checksums, directory)
    inbox = Inbox()
    connection = await network.connect(
        member_id, inbox.handle_message, inbox.handle_close, purpose="snapshot"
    )
    try:
        for name in checksums:
            with (directory / name).open("rb") as file:
                while True:
                    data = await asyncio.to_thread(file.read, RAFT_SNAPSHOT_CHUNK_SIZE)
                    connection.send(SnapshotChunk(name, data))
                    await inbox.receive_message()
                    if len(data) < RAFT_SNAPSHOT_CHUNK_SIZE:
                        break
        connection.send(SnapshotEnd(request, checksums))
        await inbox.receive_message()
    finally:
        connection.close()


def _append_chunk(directory: Path, chunk: SnapshotChunk) -> None:
    path = (directory / chunk.name).resolve()
    if not path.is_relative_to(directory.resolve()):
        raise CorruptStateError(f"snapshot file name={chunk.name!r} is outside its directory")
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(chunk.data)
        file.flush()
        # One large sync at the end would delay the WAL syncs of every replica on this disk.
        os.fdatasync(file.fileno())


async def receive_directory(
    connection: Connection, inbox: Inbox, directory: Path
) -> SnapshotRequest:
    """Fill and verify `directory`. The caller acknowledges the returned request."""
    while isinstance(message := await inbox.receive_message(), SnapshotChunk):
        await asyncio.to_thread(_append_chunk, directory, message)
        connection.send(SnapshotAcknowledgement())
    checksums = await asyncio.to_thread(compute_checksums, directory)
    if not isinstance(message, SnapshotEnd) or message.checksums != checksums:
        raise CorruptStateError("the received snapshot does not match the sender's checksums")
    return message.request
