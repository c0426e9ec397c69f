# N402: A record that a Dask generator yields twice arrives as two objects

## Found by

A model tester. It is a regression of the fix of N110; 0.4.0 doesn't have it.

## How it showed

A generator updated and yielded one record per station. Its reader saw three stations instead of two.

## Cause

Each instance that was yielded again and had changed counted as a refilled buffer.

## Fix

That holds only if it is the only instance or dataframe that the generator yields. Several objects arrive in their last state, as
in 0.4.0.

## Test

`tests/regressions/dask_adapter/repeated_record_is_split.py`.

## Cost

A generator that alternates between two refilled records gives their last states again.

## Since 0.6.0

Such a generator is [refused](../refusing-heuristics.md#items-of-dask-generators).
