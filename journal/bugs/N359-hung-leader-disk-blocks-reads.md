# N359, N353: a leader with a hung disk kept leading

**Found by.** Two model testers, on real processes. 0.4.0 has it too.

**Symptom.** Completed runs could not be read, and `list_usage` failed, for as long as the leader's disk hung.

**Cause.** The followers commit without the leader's disk. Only 256 MiB of unwritten history started a handover
([N201](N201-hung-leader-disk-refuses-runs.md)).

**Fix.** The leader hands over if its log has lacked a committed entry for 5 s without any progress, or one read of a run has taken 5 s. A
search or a write of the history may take 60 s. Each timeout starts anew with a term.

**Tests.** `hung_leader_disk_blocks_completed_runs.py`: hung syncs, hung reads too, and an idle shard.
`hung_leader_disk_fails_status.py` freezes the file system.

**Cost.** A few comparisons per tick, and two clock reads per history call. Not measured. If such reads take over 5 s on every replica,
leadership moves every 5 s.
