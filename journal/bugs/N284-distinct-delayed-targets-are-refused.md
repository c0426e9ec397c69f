# N284: `submit` refuses partial writes to two different delayed Zarr targets

**Found by.** A model tester. A model wrote the fix.

**Symptom.** The run fails as an overlap, although the arrays differ. 0.4.0 wrote both.

**Cause.** A regression of N105: a worker cannot tell whether another computed target is the same array.

**Fix.** One task takes all targets of the graph, and compares their writes as the client does for known arrays
(`graph/dask_targets.py`). Each write to a computed target waits for it, so a real overlap now fails before those writes.

**Tests.** `tests/regressions/dask_adapter/distinct_delayed_targets_are_refused.py` and `test_submitted_write_refuses_what_it_would_lose`.

**Cost.** One more task, whose arguments have the index of each write. Not measured.

**Limits.** If a target itself depends on a write, that task would form a cycle, and partial writes are still refused.
