# N404: A Dask generator that yields one record or dataframe again is far slower

## Found by

A model tester. It is a regression of the fix of N110; 0.4.0 doesn't have it.

## How it showed

30 s instead of 0.2 s.

## Cause

A growing list in a record was copied at each yield, and an unchanged dataframe was compared in full for each.

## Fix

Besides the fix of N402, a container that has grown 1,000 times without shrinking is no longer copied, and a frame whose blocks
are the same objects is unchanged.

## Test

`tests/regressions/dask_adapter/repeated_record_is_quadratic.py`.

## Cost

With pandas 2, each yield of the frame still compares its values.
