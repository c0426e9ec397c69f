# N167: an admin could change a shard's members

**Found by.** A model tester, on real processes.

**Symptom.** A replica accepted the request that the command refused.

**Cause.** Only the client checked the role.

**Fix.** The replica requires the node role for `ChangeMember` and `SetShardAddresses`.

**Tests.** `admin_role_changes_shard_members.py`.

**Cost.** `shard add` needs the nodes' file, as the docs said.
