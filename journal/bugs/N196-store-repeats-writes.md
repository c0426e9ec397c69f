# N196: `da.store` wrote each chunk several times without a fault

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A target that counts its writes and appends to a file got each chunk four times.

**Cause.** A write on a worker was the test of whether the target is shared. After it failed, with retries, the whole graph ran
again with the writes in the client.

**Fix.** The fix of N195 decides before any write, so the second run is deleted.

**Tests.** `tests/regressions/dask_adapter/dask_store_repeats_writes.py`.

**Cost.** As for N195.
