# N279: an in-place update through a group, a comprehension or a delayed dataset was applied twice

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Some chunks held 2 after a worker's crash.

**Cause.** N103's search missed names in nested code and groups, and checkpointed a lazy dataset instead of its data.

**Fix.** It finds both. After a read by path or group, the data that reaches a write is checkpointed.

**Tests.** `tests/regressions/dask_adapter/indirect_zarr_update_applied_twice.py`.

**Cost.** As for N103.
