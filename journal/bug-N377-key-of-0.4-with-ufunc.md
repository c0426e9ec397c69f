# N377: A key of 0.4.0 refuses its repeat if the graph has a ufunc

## Found by

A model tester. It is a regression of the fix of K81; 0.4.0 doesn't have it.

## How it showed

After the upgrade, a keyed `rolling().mean()` got `IdempotencyKeyError`.

## Cause

As in N343, the hasher for stored fingerprints used the current reducers. That fix had excluded only the names that were new then.

## Fix

It uses the frozen reducers of 0.4.0.

## Still open

A graph that takes `node[numpy.int64(0)]` twice has one task fewer since N93, so its key of 0.4.0 differs. The changelog has that
step.

## Test

`tests/regressions/operator/upgrade_refuses_key_with_ufunc.py`. Its case `--numpy-index` is an expected failure.

## Cost

None.
