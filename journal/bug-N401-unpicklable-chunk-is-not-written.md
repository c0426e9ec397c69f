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

## Given up

A partition with unpicklable cells still cannot overwrite existing files. Whether the function reads them is known only while it
runs, and by then a fused write could no longer be separated. Fusing again would reopen N103, which applies an update twice
without an error. This form fails with the cause, and the changelog has the step.

## Test

`tests/regressions/state/unpicklable_chunk_is_not_written.py`. Its case `csv` is an expected failure.

## Cost

One more step per chunk.
