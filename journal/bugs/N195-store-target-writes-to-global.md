# N195: `da.store` lost all writes of a target that assigns to a global array

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A mosaic's sum was 0 instead of 64.

**Cause.** Workers wrote to any target, and detected a private copy only from a change of the target's own pickle.

**Fix.** `compute` writes to every target other than a shared Zarr array in the client. A submitted write also compares the
containers that the target's methods name, and fails if one has changed.

**Tests.** `tests/regressions/dask_adapter/dask_store_target_writes_to_global.py` and `tests/integration/test_dask_storage.py`.

**Cost.** Writes to a user's own target class are serial with `compute`, also with `lock=False`. `submit` still runs them on
workers.
