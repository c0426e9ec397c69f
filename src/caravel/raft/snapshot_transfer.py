"""Copies a snapshot to another replica, on a connection of its own."""

import asyncio
import contextlib
import errno
import functools
import os
import shutil
from collections import deque
from collections.abc import Iterator
from pathlib import Path

from xxhash import xxh3_64

from caravel.protocol.errors import CorruptStateError
from caravel.protocol.limits import MIN_FREE_BLOB_DISK_SIZE, RAFT_SNAPSHOT_CHUNK_SIZE
from caravel.raft.messages import SnapshotRequest
from caravel.raft.peers import PeerNetwork
from caravel.raft.snapshots import compute_checksums, list_files, verify_manifest
from caravel.raft.state_machine import ExportedFile, StateMachine
from caravel.raft.wire import (
    SnapshotAcknowledgement,
    SnapshotChunk,
    SnapshotEnd,
    SnapshotKeepAlive,
    SnapshotOffer,
    SnapshotRejection,
    WireMessage,
)
from caravel.transport.connection import Connection

TRANSFER_TIMEOUT_S = 30.0  # Without a message.
KEEP_ALIVE_INTERVAL_S = 5.0


class SnapshotRejectedError(CorruptStateError):
    """The recipient of a snapshot has found it corrupt."""


class Inbox:
    """The unread messages of a connection on which the two sides take turns."""

    def __init__(self) -> None:
        self._messages: deque[WireMessage] = deque()
        self._is_closed = False
        self._changed = asyncio.Event()

    def handle_message(self, message: WireMessage) -> None:
        self._messages.append(message)
        self._changed.set()

    def handle_close(self) -> None:
        self._is_closed = True
        self._changed.set()

    async def receive_message(self) -> WireMessage:
        if not (self._messages or self._is_closed):
            self._changed.clear()
            async with asyncio.timeout(TRANSFER_TIMEOUT_S):
                await self._changed.wait()
        if not self._messages:
            raise ConnectionResetError("the peer closed the snapshot connection")
        return self._messages.popleft()


async def _read_range(path: Path, offset: int, size: int) -> bytes:
    def read_bytes() -> bytes:
        with path.open("rb") as file:
            return os.pread(file.fileno(), size, offset)

    return await asyncio.to_thread(read_bytes)


def _list_snapshot_files(directory: Path) -> list[ExportedFile]:
    return [
        ExportedFile(
            name,
            (directory / name).stat().st_size,
            functools.partial(_read_range, directory / name),
        )
        for name in list_files(directory)
    ]


async def send_snapshot(
    network: PeerNetwork,
    member_id: int,
    directory: Path,
    state_machine: StateMachine,
    request: SnapshotRequest,
    accepts_loss: bool,
) -> None:
    """Send the files of `directory`, and those that `state_machine` exports."""
    inbox = Inbox()

    async def send_message(message: WireMessage) -> None:
        connection.send(message)
        while isinstance(reply := await inbox.receive_message(), SnapshotKeepAlive):
            pass
        if isinstance(reply, SnapshotRejection):
            raise SnapshotRejectedError(f"{member_id=} has rejected the snapshot: {reply.reason}")

    async def send_file(file: ExportedFile) -> str:
        hasher = xxh3_64()
        for offset in range(0, file.size or 1, RAFT_SNAPSHOT_CHUNK_SIZE):
            data = await file.read_range(offset, min(RAFT_SNAPSHOT_CHUNK_SIZE, file.size - offset))
            hasher.update(data)
            await send_message(SnapshotChunk(file.name, data))
        return hasher.hexdigest()

    with contextlib.ExitStack() as cleanup:
        async with state_machine.export_files() as exported_files:
            connection = await network.connect(
                member_id, inbox.handle_message, inbox.handle_close, purpose="snapshot"
            )
            cleanup.callback(connection.close)
            files = _list_snapshot_files(directory) + exported_files
            await send_message(SnapshotOffer(sum(file.size for file in files)))
            checksums = {file.name: await send_file(file) for file in files}
        await send_message(SnapshotEnd(request, checksums, accepts_loss))


def _check_free_space(directory: Path, write_size: int) -> None:
    """Leave room for the log. Half of the uploads' reserve suffices, and full disks have it."""
    usage = shutil.disk_usage(directory)
    min_free_size = min(MIN_FREE_BLOB_DISK_SIZE, usage.total // 20) // 2
    if usage.free - write_size < min_free_size:
        raise OSError(
            errno.ENOSPC,
            f"the snapshot needs {write_size=} and {min_free_size=}, but the disk has "
            f"free_size={usage.free}; free space, or start this replica on an empty directory",
        )


def _append_chunk(directory: Path, chunk: SnapshotChunk) -> None:
    path = (directory / chunk.name).resolve()
    if not path.is_relative_to(directory.resolve()):
        raise CorruptStateError(f"snapshot file name={chunk.name!r} is outside its directory")
    _check_free_space(directory, len(chunk.data))
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(chunk.data)
        file.flush()
        # One large sync at the end would delay the WAL syncs of every replica on this disk.
        os.fdatasync(file.fileno())


@contextlib.contextmanager
def _send_keep_alives(connection: Connection) -> Iterator[None]:
    async def send_periodically() -> None:
        while True:
            await asyncio.sleep(KEEP_ALIVE_INTERVAL_S)
            connection.send(SnapshotKeepAlive())

    task = asyncio.create_task(send_periodically())
    try:
        yield
    finally:
        task.cancel()


async def receive_snapshot(
    connection: Connection, inbox: Inbox, directory: Path, state_machine: StateMachine
) -> SnapshotRequest:
    """Fill and verify `directory`. The caller acknowledges the returned request."""
    while isinstance(message := await inbox.receive_message(), SnapshotOffer | SnapshotChunk):
        if isinstance(message, SnapshotOffer):
            try:
                _check_free_space(directory, message.size)
            except OSError:
                state_machine.remove_kept_files()  # The leader has every commit.
                _check_free_space(directory, message.size)
        else:
            await asyncio.to_thread(_append_chunk, directory, message)
        connection.send(SnapshotAcknowledgement())
    with _send_keep_alives(connection):
        checksums = await asyncio.to_thread(compute_checksums, directory)
        if not isinstance(message, SnapshotEnd) or message.checksums != checksums:
            raise CorruptStateError("the received snapshot does not match the sender's checksums")
        try:
            await asyncio.to_thread(verify_manifest, directory)
            await state_machine.verify_received_snapshot(directory, message.accepts_loss)
        except CorruptStateError as error:
            connection.send(SnapshotRejection(str(error)))
            raise
    return message.request
