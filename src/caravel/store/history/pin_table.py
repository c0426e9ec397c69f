"""The pins that this shard holds for runs of other shards. Every function blocks.

A row stays after its removal until no replay can start before that, so lookups are exact at any
change index.
"""

import sqlite3
from collections.abc import Sequence

from caravel.protocol.blob_pins import PinId
from caravel.protocol.identifiers import BlobId
from caravel.store.history.schema import NEVER_INDEX, select_mirrored
from caravel.store.sqlite_checks import execute_with_rows, split_parameters

PinRows = dict[tuple[BlobId, PinId, int], int]
"""Maps a blob, its pin and the change index that added the pin to the index that removed it."""


def write_rows(connection: sqlite3.Connection, rows: PinRows, min_replay_index: int) -> None:
    values = [(*key, removed_index) for key, removed_index in rows.items()]
    execute_with_rows(connection, "INSERT OR REPLACE INTO blob_pins VALUES %s", values)
    if min_replay_index:
        connection.execute(
            f"DELETE FROM blob_pins WHERE removed_index < {NEVER_INDEX} AND removed_index <= ?",
            (min_replay_index,),
        )


def roll_back_rows(connection: sqlite3.Connection, change_index: int) -> None:
    connection.execute("DELETE FROM blob_pins WHERE added_index > ?", (change_index,))
    connection.execute(
        f"UPDATE blob_pins SET removed_index = {NEVER_INDEX} "
        f"WHERE removed_index < {NEVER_INDEX} AND removed_index > ?",
        (change_index,),
    )


def read_rows(connection: sqlite3.Connection, blob_ids: Sequence[BlobId]) -> PinRows:
    rows: PinRows = {}
    for batch in split_parameters(connection, blob_ids):
        candidates = ",".join(f"(?{index + 1})" for index in range(len(batch)))
        statement = (
            f"SELECT blob_id, pin_id, added_index, removed_index FROM (VALUES {candidates}) "
            "CROSS JOIN blob_pins {blob_pins} ON blob_id = column1"
        )
        rows |= {row[:3]: row[3] for row in select_mirrored(connection, statement, batch)}
    return rows


def read_page(
    connection: sqlite3.Connection, after: tuple[BlobId, PinId], limit: int
) -> list[tuple[BlobId, PinId]]:
    """Return the `limit` lowest pairs above `after` whose pins are not removed."""
    statement = (
        "SELECT blob_id, pin_id FROM blob_pins {blob_pins} WHERE (blob_id, pin_id) > (?1, ?2) "
        f"AND removed_index = {NEVER_INDEX} ORDER BY blob_id, pin_id LIMIT ?3"
    )
    return select_mirrored(connection, statement, (*after, limit))


def read_blob_ids(connection: sqlite3.Connection, after_id: BlobId, limit: int) -> list[BlobId]:
    """Return the `limit` lowest IDs above `after_id` that have a pin."""
    statement = (
        "SELECT DISTINCT blob_id FROM blob_pins {blob_pins} WHERE blob_id > ?1 "
        f"AND removed_index = {NEVER_INDEX} ORDER BY blob_id LIMIT ?2"
    )
    return [blob_id for (blob_id,) in select_mirrored(connection, statement, (after_id, limit))]
