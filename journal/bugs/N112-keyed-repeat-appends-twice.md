# N112: a repeat with the same idempotency key appended its rows again

**Found by.** A model tester. A model wrote the fix.

**Symptom.** One run, but 16 rows instead of 8. A repeated `to_parquet` left a marker.

**Cause.** The key covered only the run, and appends are steps of the client. Markers were created before the submission.

**Fix.** A call claims a derived key before its first append, and another after its last. Both belong to runs that are deleted at
once, whose keys stay. A repeat appends if neither exists, skips if both do, and otherwise raises. A repeated or refused
submission removes its markers.

**Rejected.** Skipping the appends of every repeat would lose them if the first client was killed while it waited for the run.

**Tests.** `tests/regressions/dask_adapter/keyed_repeat_appends_rows_twice.py` and `tests/integration/test_dask_values.py`.

**Cost.** Two more submissions and tombstones per keyed append.

**What remains.** A call of 0.4.0 left no receipt, so its first repeat appends again.
