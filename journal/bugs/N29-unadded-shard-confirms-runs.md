# N29: a shard confirmed runs before `shard add`

**Found by.** A model tester, on real processes.

**Symptom.** 6 of 12 runs were not found by a client with an issued file.

**Cause.** See N28.

**Fix.** As N28. The shard's leader also refuses submissions until its own log has the addition. A shard that no file marks counts as added,
so those of earlier releases do.

**Tests.** `unadded_shard_confirms_runs.py`.

**Cost.** None.
