# N406: A keyed Dask write with a user's function raises `TypeError`

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

`submit(x.map_blocks(f).to_zarr(compute=False), idempotency_key=...)` failed in the client.

## Cause

A monitored task has a third argument, which the fingerprint passed on. No test combined a key with such a write.

## Fix

The fingerprint hashes only the steps and their inputs.

## Test

`tests/regressions/dask_adapter/keyed_dask_write_raises_type_error.py`.

## Cost

None.
