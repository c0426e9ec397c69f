# N27: a copy of a cluster deleted the original's blobs

**Found by.** A model tester, on real processes.

**Symptom.** A started backup deleted a run, and the original's output was gone. Its orphan scan did the same to later runs.

**Cause.** A copy was recognized only while the original was readable at its recorded path.

**Fix.** Each replica ties its directory to an object in the bucket, by a token that changes at each start and by the directory's inode. A
mismatch writes the object `conflict`. Every deletion first checks both, and running replicas check every 10 s, so neither side deletes
until the operator removes that object.

**Attempts and limits.** Refusing the copy was rejected: nothing tells it from a moved directory, and whichever side started first would
lock the other out. A block-level clone has the same inode. If it starts while the original is stopped, it counts as the original until that
starts, and a `caravel delete` in it deletes the shared object. A directory that only an earlier release has opened has no claim. It counts
as a copy if its path has changed, or if the change time of `origin.v1` differs from its modification time. That misses a copy without
preserved times at the same path of another machine.

**Tests.** `undetected_copy_deletes_original_blobs.py`, `bucket_upgrade_and_restore.py`. An expected failure in
`tests/unit/test_directory_origin.py` shows the missed copy.

**Cost.** Two GET requests per replica every 10 s and per batch of deletions, not measured. After a restore or a move to another file
system, even of one replica, space in the bucket is freed only after one manual step.
