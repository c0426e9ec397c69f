# N401: An unpicklable chunk from the user's function fails a Dask write

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

A conversion of open HDF5 datasets to Zarr failed. `to_csv` of a column of `re.Match` objects worked once, and failed when its
files existed.

## Cause

To checkpoint what a function may have read from the written data, its result is no longer fused with the write. So it leaves its
task.

## Fix

A chunk becomes an array in the function's task, as `da.store` would convert it. Its lazy reads are then monitored too.

A partition is fused with its write to a file again, and leaves its task only if that has read the written files. See
[N415](N415-separated-write-exceeds-task-limit.md).

## Test

`tests/regressions/dask_adapter/unpicklable_chunk_is_not_written.py`.

## Cost

One more step per chunk. A partition that was computed from the files that it overwrites must be picklable, since only a checkpoint
keeps a repeat from applying the update twice (N103). The changelog has the step.
