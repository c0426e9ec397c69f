# N280: one partial write moved the successors of all writes to the client

**Found by.** A model tester. A model wrote the fix.

**Symptom.** All 16 calls after a `da.store` ran serially in the client.

**Cause.** A regression of N212 with K38: the marker's barrier depended on a write of the client, and so ran there.

**Fix.** The barrier waits only for the writes of workers.

**Tests.** `tests/regressions/dask_adapter/partial_write_moves_successors_to_client.py`.

**Cost.** None.
