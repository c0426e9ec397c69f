# N32: after a move, commands used the old addresses

**Found by.** A model tester, on real processes.

**Symptom.** `user issue` wrote them, and `user revoke` always failed.

**Cause.** Logged addresses overrode the cluster file whatever its `address_version`.

**Fix.** As N31. From transition version 4, a logged list replaces only an older one. Lists of earlier releases have version (0, 1).

**Tests.** `moved_cluster_keeps_old_shard_map.py`.

**Cost.** Two integers per shard in the snapshot and the shard map.
