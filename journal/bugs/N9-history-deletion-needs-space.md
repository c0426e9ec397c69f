# N9: on a full disk, deleting runs took the free space to 0

**Found by.** A model tester, on 0.4.0.

**Symptom.** `delete --older-than` was retried forever, and all later history writes waited behind it.

**Cause.** `auto_vacuum = FULL` moves as many bytes through SQLite's log as a transaction deletes, and a transaction had no
bound.

**Fix.** The file has `auto_vacuum = INCREMENTAL`, and `shrink_file` removes all free pages after a deletion, in steps of a
quarter of the free space. So no deleted bytes remain. A transaction has at most 256 changes or about 4 MiB, and starts only
if it leaves room for a deletion. If one does not fit, the rows of runs that were deleted later are emptied first. An
exceeded quota counts as a full disk, and a replica that cannot write its history is `unverified`.

**Failed attempts.** Bounded deletions alone failed the script. Up to 256 MiB of finished runs waited in memory while
`submit` saw a disk with room, and their writes then took it to 0. That also explains the failures of the script's control.
Admission now counts that backlog, and the writer no longer compresses random bytes.

**Tests.** `full_disk_history_deletion_stops_shard.py`, `test_deletion_overtakes_a_run_that_does_not_fit`,
`test_deletion_of_the_oldest_runs_is_a_small_transaction` and `test_unwritten_history_counts_as_used_disk_space`.

**Cost.** A checkpoint and at least one more sync per half second with deletions. Not measured.
