# N692: a keyed repeat was refused if one of two Parquet outputs had no rows

**Found by.** A model tester. It is a regression of the first fix of N537; 0.4.0 doesn't have it.

**Symptom.** A true repeat raised `InvalidArgumentError`, although nothing had been overwritten.

**Cause, fix and cost.** Those of [N691](N691-keyed-repeat-without-overwrite-runs-twice.md).

It also hit Zarr regions with only fill values, in a bucket or after the run was deleted, and could undo a later correction. Without a
birth time, a region no longer counts as emptied.

**Tests.** `keyed_repeat_with_empty_output_is_refused.py` and `keyed_repeat_of_region_without_chunks.py` in `tests/regressions/dask_adapter`.
