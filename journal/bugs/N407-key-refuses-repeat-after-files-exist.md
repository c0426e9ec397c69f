# N407: A keyed Dask write fails once its files exist

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

The repeat of a keyed `to_csv`, `to_parquet` or `to_textfiles` failed.

## Cause

Existing files make the tasks monitored, which led to the error of N406. The tester expected the other split of the graph to
change the fingerprint too. It does not, because that hashes the expression and not the tasks.

## Fix

That of N406.

## Test

`tests/regressions/dask_adapter/key_refuses_repeat_after_files_exist.py`.

## Cost

None.
