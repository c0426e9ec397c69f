# N537: the keyed repeat of an overwriting Dask write leaves no data

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A repeated `submit` of `to_zarr(mode="w", compute=False)` or `to_parquet(overwrite=True, compute=False)` with the same
`idempotency_key` reported a completed run, and the target was empty.

**Cause.** The library empties the target while it builds the graph, before Caravel is called. The key then selects the first run.

**Fix.** On a repeat, the client looks at the targets (`graph/dask_overwrites.py`). One is emptied if its directory was created after the
earlier run's submission, and has no Parquet file, or none of the chunks that the graph writes. Without a birth time, as in a bucket, a
Zarr group is emptied if a completed run has written its arrays whole, and all their chunks are missing. A region does not count there: a
model tester showed that its repeat undid a later correction to fill values (`keyed_repeat_of_region_without_chunks.py`). The graph then runs again, under a key that is derived from the earlier
run's ID (`client/keyed_rewrites.py`), so later and concurrent repeats find that run. A second run must only restore the lost data. So the
repeat raises an error instead if the graph reads what it writes, has a Zarr or Parquet target that kept its data, or calls a function of
the user that no write depends on.

A repeat of `to_zarr(append_dim=...)` has another region, so it already raised `IdempotencyKeyError`. But xarray has extended the arrays
by then, and the message now says so.

**Tests.** `tests/regressions/dask_adapter/keyed_repeat_of_overwrite_leaves_no_data.py`, `tests/integration/test_dask_keyed_writes.py`, and
`tests/integration/test_dask_bucket_writes.py`.

**Cost.** Such a key has more than one run. The graph has no record of the overwrite, so a target also counts as emptied if the user has
removed its whole directory, or if all writes to a Zarr group in a bucket had only fill values. The file system's clock is compared with
the leader's. A repeat makes one request for each earlier rewrite, and tests chunks for existence until it finds one. The time was not
measured.

## Given up

Without a birth time, as in a bucket or on many network file systems, the repeat returns the earlier run for a region, and in three other cases.

- **Parquet.** The first fix took each directory without files as emptied. It ran a graph twice whose frame was empty, or whose files a
  consumer had moved ([N691](N691-keyed-repeat-without-overwrite-runs-twice.md)).
  `test_parquet_is_written_again_without_birth_times` is the expected failure.
- **An unfinished run.** One that has lost its chunks looks like one that has written none. An attempt counted both.
  `test_keyed_repeat_of_an_unfinished_overwrite_writes_again`, the expected failure, then passed, but the documented retry of `submit`
  started a second run (`test_keyed_repeat_of_a_pending_write_returns_its_run`).
- **One array of a group whose other arrays kept their chunks.** It looks like a variable with only fill values. No attempt was built.
