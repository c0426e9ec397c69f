# Finished runs in SQLite

## Problem

1.8 million finished runs must not stay on the heap or be copied into each snapshot. They live in one
SQLite file beside the log. After a restart that file is newer than the snapshot, yet the replayed
entries read it (repeated run IDs, idempotency keys, deletions, blob collection) and must have the
outcomes that they had on the other replicas.

## Deterministic replay

| Option | Verdict |
|---|---|
| Write the file only at snapshots | Not built. A crash between the two writes still leaves it ahead. |
| Stamp rows with the log index | The first draft. One entry can finish a run, look it up and delete it, so the stamp is too coarse. Found by reading the code. |
| Stamp rows with a replicated count of history changes | Chosen. A lookup ignores later stamps; a change that the file holds is skipped. |

A deletion destroys data that an earlier entry may need on replay. So a retry's entry carries the
failed run's record, and the blob references of a deleted run move to a table of their own.
`test_store_state.py` replays random logs over newer files and
compares the whole state after every entry.

## Other decisions

- A thread writes every 0.5 s, with one multi-row statement per table: `executemany` would take the
  GIL back once per row. Unwritten changes are readable from memory.
- A snapshot records the count that the file must reach, which exposes an old file.
- SQLite has no checksums, so each stored value has one. Files up to 128 MiB are checked in full at
  start. In larger files corruption is found on read.
  A replica that finds corruption exits and catches up on its next start.
- A name prefix with up to 10,000 matches uses the name index and a sort; a more common one scans in
  time order. A common prefix that only old runs have is the slow case, and was not measured.

## Damage to lookup rows

Idempotency keys, tombstones, blob references and change indices had no checksum. A flipped bit in one
changes an entry's outcome on that replica alone: a second run, or a referenced blob deleted.

| Option | Verdict |
|---|---|
| A checksum per row | Not built. The harmful case is a row that is no longer found, and an absent row has no checksum. |
| Also verify both neighbors of an absent key | Not built. It misses a damaged cell count, which drops rows from a page. |
| SQLite's page checksum extension | It is C code that Python's `sqlite3` does not include. |
| A covering index per table, compared on each lookup | Chosen. The migration is six `CREATE INDEX` statements. |

One statement reads both copies, since the writer thread could commit between two. A lookup of an absent
run takes 11 µs in an empty file. On a synthetic file of 1.8 million runs with one blob each, the
migration took 4.2 s and added 99 bytes per run (one run, loaded machine). The index of references by
run has no mirror: damage there can delay the freeing of a blob, or omit a released reference from a replay.

## Pruning

Only a replay reads the released references, and a replay starts at the durable snapshot. Each snapshot
therefore prunes up to the one before it. The file records that index and refuses an older snapshot.
That exposed a window: a follower loaded a received snapshot, with the leader's pruned file, before its
WAL referred to it, so a crash would have cost it its state. It now waits for the WAL.

Tombstones and keys stay. A run ID contains its client's time, so the store could refuse IDs below a
watermark and drop their tombstones. But a client with a slow clock could then not submit, and a late
retry could not be told whether its run had existed. A tombstone takes 97 bytes and a 32-character key
182 (200,000 of each): 175 MB for a month of 1.8 million deleted runs, whose records took 2,453 MB.

## Result

`python -m benchmarks.history`, one run, warm page cache, on a heavily loaded 32-vCPU machine. The
1.8 million records are copies of a one-task run without stored blobs (2,453 MB per replica).

| Operation, through the public client | p50 ms | p99 ms | max ms |
|---|---|---|---|
| `get_run` and `get_status` of a random run | 1.7 | 7.3 | 17.6 |
| List 50: newest, by user, status, both, or time | 1.3-2.3 | 3.6-4.6 | 8.2 |
| List 50 by name prefix, rare or common | 3.2-4.1 | 4.7-8.5 | 15.8 |
| Kill and restart a replica, until it leads (3 samples) | 144 | | 877 |

Replica RSS was 31 MB with one run on record and 42-45 MB after these queries.
