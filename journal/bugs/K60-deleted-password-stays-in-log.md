# K60, K68: a deleted run's password stayed in the write-ahead log

**Found by.** It was known before 0.5.0, from a model's review.

**Symptom.** After a run's deletion, its variables and globals stayed in `wal.0` or `wal.1` until the shard had written about 32 MiB more.
That included every variable of the client, which releases before 0.4.0 stored (K68).

**Cause.** Only a snapshot ends a log file, and only later records overwrote the old ones.

**Fix.** A deletion starts a snapshot within about a second (`raft/erasure.py`). The log's thread then overwrites the superseded records
with zeros, in steps of 1 MiB between commits. It also does so after a received snapshot and at each start, which covers a replica that was
down, a crash, and the runs that an earlier release deleted.

**Attempts and limits.** An earlier review feared for crash recovery, but recovery never uses a superseded record once the new base record
is synced. A truncation was rejected, since a full disk might not return the blocks. A replica waits while it is unverified, because a corrupt log
may have the last copy of a record, and while its disk has no room for a snapshot. All replicas wait [while a member is down](N420-deletion-forces-snapshot-transfer.md).
Backups, `history.corrupt`, the file system's own journal and a
device's remapped blocks are not erased. A run of an earlier release keeps its variables until it is deleted, as any run does (K59).

**Tests.** `password_stays_on_store_disks.py`, `deleted_password_of_earlier_release.py`, and two tests in `tests/unit/test_raft_storage.py`.
One further trial deleted 283 of 400 runs of mixed sizes, and no file of the cluster had one of their passwords.

**Cost.** While runs are being deleted, as by Dask's `compute`, each replica takes a snapshot at most every 5 s, and writes the log's bytes a
second time. A slow snapshot lengthens the interval to 50 times its duration, up to 60 s. Not measured.
