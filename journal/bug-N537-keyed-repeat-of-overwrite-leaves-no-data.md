# N537: the keyed repeat of an overwriting Dask write leaves no data

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A repeated `submit` of `to_zarr(mode="w", compute=False)` or `to_parquet(overwrite=True, compute=False)` with the same
`idempotency_key` reported a completed run, and the target was empty.

**Cause.** The library empties the target while it builds the graph, before Caravel is called. The key then selects the first run.

**Still open.** No fix was built, for lack of time. The deletion cannot be prevented, so a fix has to notice it, and write again or raise an error.

**Tests.** `tests/regressions/state/keyed_repeat_of_overwrite_leaves_no_data.py`, an expected failure.
