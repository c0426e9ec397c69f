# N105: regions with their own delayed targets lost writes

**Found by.** A model tester. A model wrote the fix.

**Symptom.** 500 to 1,700 of 8,000 values were missing.

**Cause.** Regions were grouped by the target's Dask key, not by its array. Wrappers of an array and `DummyLock` were not checked
at all.

**Fix.** With `compute`, workers write only whole chunks of a Zarr array that the client has opened. The client does every other
write, one at a time. With `submit`, a write of part of a chunk through a computed target is refused if the graph has another
target, and so is a wrapper.

**Tests.** `tests/regressions/dask_adapter/zarr_regions_with_delayed_targets_lose_writes.py` and
`tests/integration/test_dask_storage.py`.

**Cost.** Such chunks pass through the store and the client, and the tasks that compute a target run in the client.
