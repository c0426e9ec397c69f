# N27: a copy of a cluster deleted the original's blobs

**Found by.** A model tester, on real processes.

**Symptom.** A started backup deleted a run, and the original's output was gone. Its orphan scan did the same to later runs.

**Cause.** A copy was recognized only while the original was readable at its recorded path.

**Fix.** Each replica ties its directory to an object in the bucket, by a token and by the directory's location. A mismatch writes the
object `conflict`. Every deletion first checks both, and running replicas check every 10 s, so neither side deletes until the operator
removes that object.

- The token changes at each start, and within about a second of each new blob reference. So a clone that lacks a later run is recognized
  wherever it starts, also after the original has stopped.
- The location is the inode, the host of the replica's address, `/etc/machine-id`, and the path unless the device is unchanged.
- A directory that only an earlier release has opened always counts as a copy.

**Attempts and limits.** Refusing the copy was rejected: nothing tells it from a moved directory, and whichever side started first would
lock the other out. The first fix compared only the inode, which a block-level clone keeps. It recognized a copy of an earlier release's
directory by its path and file times, which missed clones, and plain copies at the same path of another machine. That heuristic is gone.

**Tests.** `undetected_copy_deletes_original_blobs.py`, `bucket_upgrade_and_restore.py`, `tests/integration/test_bucket_ownership.py`. The
last simulates a clone by restoring or editing the claim file.

**Cost.** Two GET requests per replica every 10 s and per batch of deletions. While runs save blobs, two GET requests, one PUT request and
two synced writes of a small file per replica and second. Not measured. After an upgrade, a restore, or a move to another file system or
machine, even of one replica, space in the bucket is freed only after one manual step.

## Given up

A clone of whole machines, with their IDs, host names and paths, counts as the original if that has saved no blob and has not started
since, apart from the last second before it stopped. Its disks, files and bucket then equal those of the original after a reboot, so only
an operator's step after every reboot could tell. A `caravel delete` in it deletes the shared object. The other side gets the conflict
when it starts. `test_clone_of_a_whole_stopped_machine_is_a_copy` is an expected failure.
