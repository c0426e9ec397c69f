# N293: after a move, shard 0 announces the old addresses of an added shard (open)

**Found by.** A model tester, on real processes.

**Symptom.** A shard was added, and the cluster was later moved by editing the entries that each file had. The files of shard 0's machines
lacked the added shard, so clients and workers with such files could not reach it. `caravel shard` showed all replicas as healthy. A repeated
`caravel shard add` failed, and its message suggested deleting the directories of the real shard.

**Cause.** Only `shard replace` and `shard grow` give a shard's addresses to the other shards. After a move, shard 0 keeps its logged entry.

**Fix.** Not fixed. `shard add` now suggests a deletion only if the file lists the shard as unadded, and the manual says to list all shards
in every file, which avoids the bug.

**Attempts and limits.** A fix needs each leader to send its entry to the other shards, and an identity per `shard init` so that an unadded
shard cannot do so (N291). It was not attempted: the bug was found too late to test such a change.

**Tests.** `move_loses_added_shard.py`, an expected failure.

**Cost.** None.
