# N424: a snapshot overwrote a forked replica

**Found by.** A model tester, on real processes. 0.4.0 needs 16 MiB of log for it. After the fix of
[K60](K60-deleted-password-stays-in-log.md), one deletion was enough.

**Symptom.** After `force-verify`, a recovered disk with the only copy of a confirmed run was started, and lost it without a warning.

**Cause.** A fork was detected by comparing entries. A snapshot beyond the replica's commit index has none to compare.

**Fix.** A forced leader records its last index and its new term in the membership, which every later snapshot has. A replica that has
committed a later index in an earlier term is forked, and keeps its data.

**Attempts and limits.** A fork by retired machines, or one within the forced leader's uncommitted entries, is still not detected through a
later snapshot.

**Tests.** `snapshot_overwrites_forked_replica.py`.

**Cost.** Two integers in the membership per `force-verify`.
