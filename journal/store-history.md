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
failed run's record, and the blob references of a deleted run move to a table of their own. That table
and the tombstones are never pruned. `test_store_state.py` replays random logs over newer files and
compares the whole state after every entry.

## Other decisions

- A thread writes every 0.5 s, with one multi-row statement per table: `executemany` would take the
  GIL back once per row. Unwritten changes are readable from memory.
- A snapshot records the count that the file must reach, which exposes an old file.
- SQLite has no checksums, so each stored value has one. Files up to 128 MiB are checked in full at
  start. In larger files corruption is found on read, and a damaged index page that still parses is
  not found. A replica that finds corruption exits and catches up on its next start.
- A name prefix with up to 10,000 matches uses the name index and a sort; a more common one scans in
  time order. A common prefix that only old runs have is the slow case, and was not measured.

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
