"""The files of a shard's snapshot."""

import asyncio
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from caravel.protocol.versions import remove_format_version
from caravel.store.history.run_history import RunHistory
from caravel.store.sqlite_space import compute_reserve_size
from caravel.store.state import ShardSnapshot
from caravel.system.file_system import require_free_space

SNAPSHOT_FORMAT_VERSION = 1
STATE_FILE_NAME = "state.msgpack"
# In the replica's directory, and in a snapshot only from its receipt until it is loaded.
HISTORY_FILE_NAME = "history.sqlite"


async def write_snapshot(
    directory: Path, snapshot: Awaitable[ShardSnapshot], history: RunHistory
) -> None:
    """Write `snapshot` and sync the history, after which the log may be truncated."""
    data = bytearray([SNAPSHOT_FORMAT_VERSION])
    msgspec.msgpack.Encoder().encode_into(await snapshot, data, len(data))
    required_size = len(data) + compute_reserve_size(len(data))
    await asyncio.to_thread(require_free_space, directory, required_size)
    await asyncio.to_thread((directory / STATE_FILE_NAME).write_bytes, data)
    await history.sync()


def _read_state(directory: Path) -> ShardSnapshot:
    path = directory / STATE_FILE_NAME
    data = remove_format_version(path.read_bytes(), SNAPSHOT_FORMAT_VERSION, str(path))
    return msgspec.msgpack.decode(data, type=ShardSnapshot)


async def verify_snapshot(directory: Path, history: RunHistory, accepts_loss: bool) -> None:
    """Raise CorruptStateError unless a received snapshot can replace `history`."""
    change_index = (await asyncio.to_thread(_read_state, directory)).change_index
    await history.verify_replacement(directory / HISTORY_FILE_NAME, change_index, accepts_loss)


def read_snapshot(directory: Path, history: RunHistory, is_only_copy: bool) -> ShardSnapshot:
    """Return the snapshot in `directory`, and open the history that belongs to it."""
    snapshot = _read_state(directory)
    if (exported_path := directory / HISTORY_FILE_NAME).exists():
        history.replace_file(exported_path)
    history.open_or_repair(snapshot.change_index, is_only_copy)
    return snapshot
