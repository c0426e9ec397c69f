# N337: A key of 0.4.0 refuses its repeat if the graph has a dataset or a masked array of objects

## Found by

A model tester. It is a regression of this release, of the same kind as N343.

## How it showed

After the upgrade, an unchanged keyed program got `IdempotencyKeyError`.

## Cause

The new fingerprint read `Dataset.encoding`, which replaces None with a dict, before the former one was computed. A masked array
of objects no longer passes through NumPy's own pickle, which had given it a mask and a fill value.

## Fix

The new fingerprint reads those attributes without changing them, and the former one repeats NumPy's pickle.

## Test

`tests/regressions/client/earlier_key_refuses_repeat_with_crs.py`.

## Cost

None.
