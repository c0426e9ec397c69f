# N409: A function before a Dask write loses its annotations

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

Under `dask.annotate(retries=6, resources=...)`, a function before `to_zarr` ran with the default options.

## Cause

A part of a fused task gets a new key, and options are looked up by key.

## Fix

A new key has the options of the task that it came from.

## Test

`tests/regressions/dask_adapter/separated_chunk_loses_annotations.py`.

## Cost

None.
