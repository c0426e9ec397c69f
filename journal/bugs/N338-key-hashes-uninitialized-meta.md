# N338: A key hashes uninitialized memory of a scalar reduction

## Found by

A model tester. 0.4.0 has it too.

## How it showed

A keyed `DataArray.mean()` was sometimes refused as another graph in a new process.

## Cause

The adapter replaces a result's data with a placeholder array. Dask gave it an empty `meta`, which for a scalar has one
uninitialized element.

## Fix

The placeholder gets a `meta` of zeros. A key that 0.4.0 stored with other bytes still differs, as it did there.

## Test

`tests/regressions/dask_adapter/key_hashes_uninitialized_dask_meta.py`.

## Cost

None.
