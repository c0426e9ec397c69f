# N537: the keyed repeat of an overwriting Dask write leaves no data

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A repeated `submit` of `to_zarr(mode="w", compute=False)` or `to_parquet(overwrite=True, compute=False)` with the same
`idempotency_key` reported a completed run, and the target was empty.

**Cause.** The library empties the target while it builds the graph, before Caravel is called. The key then selects the first run.

**Fix.** On a repeat, the client looks at the targets (`graph/dask_overwrites.py`). One is emptied if a Parquet directory has no file, or
a Zarr group has none of the chunks that the graph writes. The graph then runs again, under a key that is derived from the earlier run's
ID (`client/keyed_rewrites.py`), so later and concurrent repeats find that run. A local array whose metadata is older than the run was
not replaced, and only has fill values. An unfinished or failed run counts only if its directory marker is gone. If the graph also reads
what it writes, or has a Zarr or Parquet target that kept its data, a second run could apply an update twice. That raises an error.

A repeat of `to_zarr(append_dim=...)` has another region, so it already raised `IdempotencyKeyError`. But xarray has extended the arrays
by then, and the message now says so.

**Tests.** `tests/regressions/state/keyed_repeat_of_overwrite_leaves_no_data.py`, `tests/integration/test_dask_keyed_writes.py`, and
`tests/integration/test_dask_bucket_writes.py`.

**Cost.** Such a key has more than one run. The graph has no record of `overwrite=True`, so a repeat also writes again if the user has
removed the output, or if a write to a bucket had only fill values; beside another target, that case gets the error. A repeat makes one
request for each earlier rewrite, and tests chunks for existence until it finds one. The time was not measured.

## Given up

A bucket has no marker, so an unfinished run that has lost its chunks looks like one that has written none. The repeat returns that run.
`test_keyed_repeat_of_an_unfinished_overwrite_writes_again` is the expected failure.

One attempt was built: missing chunks in a bucket counted for an unfinished run too. That test then passed, but the documented retry of
`submit` started a second run (`test_keyed_repeat_of_a_pending_write_returns_its_run`).
