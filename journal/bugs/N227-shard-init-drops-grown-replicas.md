# N227: `shard init` removed the addresses that `shard grow` had written

**Found by.** A model tester, on real processes.

**Symptom.** The new replicas could not start from the file.

**Cause.** A shard's own entry omits replicas that do not vote yet.

**Fix.** A merge keeps the file's further addresses.

**Tests.** `shard_init_drops_grown_replicas.py`.

**Cost.** None.
