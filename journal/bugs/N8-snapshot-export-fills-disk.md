# N8: catching up a follower filled the leader's disk

**Found by.** A model tester, on 0.4.0.

**Symptom.** With a history larger than the free space, each attempt took the leader's disk to 0, and a replica exited.

**Cause.** The export was a copy on the leader's disk. Compaction was suspended meanwhile, so the WAL grew too.

**Fix.** The leader checkpoints the history, keeps a read transaction open, and sends the main file in place. It gives up if
SQLite's log outgrows the free space. Compaction continues (N14). The recipient refuses a snapshot that does not fit, before
the first chunk, and its health check says so. An `OSError` from a staging directory or from removing a snapshot no longer
ends the replica.

**Failed attempts.** At first the script still filled the disks, in its setup: zlib made the history writer slower than the
load, and the backlog was not counted. See N9.

**Tests.** `snapshot_export_fills_leader_disk.py`, and `test_export_is_constant_during_later_writes_and_needs_no_copy`.

**Cost.** A leader sends one snapshot at a time, and frees no history space meanwhile. A follower that lags still needs room
for its own history and the leader's.
