# Consensus that survives empty and old disks

## Problem

A shard needs a replicated log with application logic on the server, at tens of microseconds of CPU
per command. Plain Raft also assumes that a disk never forgets. A restored backup passes every
checksum, and its replica can then elect a leader that lacks a confirmed commit. With that
assumption seeded as a bug, the simulator loses commits ([simulation.md](simulation.md)).

So a replica counts in a majority only while it is *verified*: its disk is at least as new as a
marker on tmpfs, or it has applied a committed entry that carries its new random nonce. Without a
verified majority, only all replicas together form a quorum.

## What the marker holds

The first plan was nonce, term, vote and log position. Positions do not order disks: a follower that
drops a conflicting suffix moves back, and two copies that diverged after a rollback can reach the
same position. Each WAL record's checksum therefore covers the previous record's checksum, and the
marker holds the nonce and the last checksum. A disk is continuous if its chain contains that
checksum. The marker is 20 bytes and costs one `pwrite` per group commit.

## Rules added to the original six

These came from working through the safety argument, not from a failing seed. Each has a scripted
case in `tests/unit/test_raft_core.py`.

- **A unanimous quorum needs nonces that coexisted.** With five replicas, three can each be rolled
  back, acknowledge a deposed leader and catch up with the real one, in turn. Only one has lost state
  at any time, yet the deposed leader collects every acknowledgement. Check-quorum would end this,
  but it depends on a clock. A leader now counts a unanimous quorum only from replies to requests
  sent after the last nonce change that it saw.
- **A delayed reply cannot bring back an older nonce.** Nonces are unordered. The leader accepts a
  different one only in a reply to a request sent after it adopted the current one.
- **A superseded replica draws a new nonce.** Otherwise a replaced machine that returns with its disk
  and marker would count as unverified forever.

## WAL layout

Two files are overwritten in turn, each starting with a record that supersedes all earlier ones.
Segments would need a new prewritten file and a directory sync for each; they were not built. A file
grows by writing 256 KiB of zeros ahead, and stops growing once it has held one snapshot interval.

There is one record per sync, so only the last record can be torn. An invalid record with a valid
successor in either file is corruption, which sets the persistent damaged flag. The search for a
successor matches a random salt, or a user's literal that contains a WAL record would make every
replica declare itself corrupt. A corrupt *last* record looks like a torn one: the marker catches
it, and without a marker the replica is unverified anyway.

## Syncing on a thread or on the event loop

The guess was that the hand-off to a thread would dominate an idle commit. Three replica processes on
one virtual disk, 2,000 sequential 100-byte commits, three alternating runs
(`experiments/store-consensus/compare_sync.py`; a shared machine, so the figures are rough):

| WAL on | Sync on | p50, ms | p99, ms |
|---|---|---|---|
| disk | thread | 1.09, 0.97, 0.99 | 2.14, 2.05, 2.45 |
| disk | event loop | 0.93, 1.19, 1.02 | 1.93, 2.25, 2.03 |
| tmpfs | thread | 0.37, 0.39, 0.34 | 0.73, 1.30, 1.15 |
| tmpfs | event loop | 0.21, 0.24, 0.17 | 0.35, 0.63, 0.42 |

The thread costs 0.16 ms where a sync is free, and nothing measurable on the disk. It stays, because
a follower answers heartbeats during a sync, so a slow disk causes no election.

The goal of 0.5 ms is missed on this disk. A bare write and `fdatasync` takes 164 µs alone and 332 µs
when three processes do it at once. That explains about half of the 0.6 ms between the disk and
tmpfs; the rest is not diagnosed. Prewriting in 4 KiB pieces changed nothing (332 µs), and `O_DIRECT`
gave 307 µs, too little to pay for aligned records.

In the same runs a new shard served 17 to 30 ms after its last replica was up, and a killed leader
was replaced in 37 to 46 ms. A closed connection starts a campaign at once, staggered by 30 ms per
replica so that two candidates do not split the vote.

## Large entries deposed their leader

Heartbeats first shared one connection with entries. Loopback hid the problem. With the link limited
to 300 Mbit/s (`experiments/store-consensus/measure_large_entry.py`), a 32 MiB entry delayed the
heartbeats past the election timeout:

| Design | Three attempts |
|---|---|
| One connection | the leader was deposed before the commit each time |
| Keep-alives on a second connection while 1 MiB or more is in flight | committed in 1.9, 2.0 and 2.4 s, no election |

A keep-alive is an empty append at index 0. It matches every log, so it may overtake entries.

## Limits

- `force-verify` gives up the safety argument. Replicas that were unreachable at the time must return
  with empty directories, because their logs may conflict with the new history.
- A snapshot transfer waits for each 1 MiB chunk to be synced and acknowledged, and starts over after
  an interruption.
- A full disk under the WAL ends the process, as a failed sync does.
