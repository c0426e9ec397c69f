# K1: retired machines can act as their old shard (open)

**Found by.** It was known before 0.5.0.

**Symptom.** If all machines of an old membership run, two have lost data, all have old cluster files and no current replica reaches them,
they serve clients with equally old files.

**Cause.** They hold the same disks and files as a current shard after a power loss (retired-members.md).

**Fix.** None.

**Attempts and limits.** We tried the fix that costs availability: no damaged replica's vote counts. It closes the scripted history. But 105
of 200 simulator seeds, all within the tolerated faults, then never regain a leader, and a shard no longer resumes after a power loss with
one empty disk, which the docs promise. By reading, it also leaves the form with two backups and no empty disk, which equals a plain power
loss. Closing that needs an operator after every power loss, who would see the same evidence in both cases. We undid it.

**Tests.** `test_partitioned_retired_machines_with_old_cluster_files_elect_no_leader` in `tests/simulation/test_forked_logs.py` is an
expected failure.

**Cost.** None, since nothing changed.
