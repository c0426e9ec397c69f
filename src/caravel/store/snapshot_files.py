"""The files of a shard's snapshot."""

import asyncio
import os
from collections.abc import Awaitable, Iterator
from pathlib import Path

import msgspec

from caravel.protocol.limits import KIB
from caravel.protocol.versions import remove_format_version
from caravel.store.history.run_history import RunHistory
from caravel.store.sqlite_space import compute_reserve_size
from caravel.store.state import ShardSnapshot
from caravel.system.file_system import require_free_space

SNAPSHOT_FORMAT_VERSION = 1
STATE_FILE_NAME = "state.msgpack"
# In the replica's directory, and in a snapshot only from its receipt until it is loaded.
HISTORY_FILE_NAME = "history.sqlite"
MIN_UNCOPIED_SIZE = 256 * KIB
_BIN_32_MARKER = b"\xc6"  # In MessagePack, it precedes a 32-bit length and that many bytes.


async def write_snapshot(
    directory: Path, snapshot: Awaitable[ShardSnapshot], history: RunHistory
) -> None:
    """Write `snapshot` and sync the history, after which the log may be truncated."""
    chunks = [bytes([SNAPSHOT_FORMAT_VERSION]), *_encode_chunks(await snapshot)]
    size = sum(map(len, chunks))
    await asyncio.to_thread(require_free_space, directory, size + compute_reserve_size(size))
    await asyncio.to_thread(_write_chunks, directory / STATE_FILE_NAME, chunks)
    await history.sync()


def _encode_chunks(snapshot: ShardSnapshot) -> Iterator[bytes]:
    """Yield the encoding of `snapshot` without a copy of its large values, which this removes."""
    placeholder, large_values = os.urandom(16), []
    records = snapshot.table.records if snapshot.table else []
    for values in records, *(run.parts for run in snapshot.staged_runs.values()):
        for index, value in enumerate(values):
            if len(value) >= MIN_UNCOPIED_SIZE:
                large_values.append(value)
                values[index] = placeholder
    first_chunk, *chunks = msgspec.msgpack.encode(snapshot).split(
        msgspec.msgpack.encode(placeholder)
    )
    yield first_chunk
    for value, chunk in zip(large_values, chunks, strict=True):
        yield from (_BIN_32_MARKER + len(value).to_bytes(4), value, chunk)


def _write_chunks(path: Path, chunks: list[bytes]) -> None:
    with path.open("wb") as file:
        file.writelines(chunks)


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
