"""The files of a shard's snapshot."""

import asyncio
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from caravel.protocol.versions import remove_format_version
from caravel.store.history.run_history import RunHistory
from caravel.store.state import ShardSnapshot

SNAPSHOT_FORMAT_VERSION = 1
STATE_FILE_NAME = "state.msgpack"
# In the replica's directory, and in a snapshot only while it is sent to another replica.
HISTORY_FILE_NAME = "history.sqlite"


async def write_snapshot(
    directory: Path, snapshot: Awaitable[ShardSnapshot], history: RunHistory
) -> None:
    """Write `snapshot` and sync the history, after which the log may be truncated."""
    data = bytearray([SNAPSHOT_FORMAT_VERSION])
    msgspec.msgpack.Encoder().encode_into(await snapshot, data, len(data))
    await asyncio.to_thread((directory / STATE_FILE_NAME).write_bytes, data)
    await history.sync()


def read_snapshot(directory: Path, history: RunHistory) -> ShardSnapshot:
    """Return the snapshot in `directory`, and open the history that belongs to it."""
    path = directory / STATE_FILE_NAME
    data = remove_format_version(path.read_bytes(), SNAPSHOT_FORMAT_VERSION, str(path))
    snapshot = msgspec.msgpack.decode(data, type=ShardSnapshot)
    if (exported_path := directory / HISTORY_FILE_NAME).exists():
        history.replace_file(exported_path)
    history.open(snapshot.change_index)
    return snapshot
