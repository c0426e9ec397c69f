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

`python -m benchmarks.history` with a warm page cache. The 1.8 million records are copies of a one-task run
without stored blobs. Schema 1 had one run on a heavily loaded 32-vCPU machine, and schema 2, with the
covering indexes, three on an idle 4-vCPU machine, so the columns do not show the indexes' cost.

| Through the public client | Schema 1 | Schema 2 |
|---|---|---|
| File per replica, MB | 2,453 | 2,526, 2,531, 2,524 |
| `get_run` and `get_status` of a random run: p99 (max), ms | 7.3 (17.6) | 7.2, 6.0, 8.0 (13.3) |
| The slowest of seven kinds of list of 50: p99 (max), ms | 8.5 (15.8) | 3.2, 4.0, 8.7 (10.5) |
| Kill and restart a replica, until it leads: slowest of 3, ms | 877 | 663, 655, 642 |
| Replica RSS with one run on record; after these queries, MB | 31; 42-45 | 32; 36-42 |

## 0.3.0

One run with 1.8 million records, on a 32-core machine that otherwise ran only `benchmarks.dashboard`. The file had 4,783 MB,
and the replicas used 44 to 46 MB, against 37 when empty. Status had p99 3.0 ms, and six kinds of list 1.9 to 3.6 ms. A restart
until leading took a median of 0.17 s; the slowest of three took 1.38 s, for a reason that was not found.

A list by a rare name prefix had p99 11.6 ms. The order's tie-break on `run_id` is not in the name index, so SQLite read the
row of every match. A subquery on the index now finds the page's oldest time first. For 2,000 matches in a table of the same
shape, on a loaded machine, that took the query from 4.0-7.2 ms to 0.9-1.1 ms. The benchmark was not repeated.
