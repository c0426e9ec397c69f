# N377: A key of 0.4.0 refuses its repeat if the graph has a ufunc

## Found by

A model tester. It is a regression of the fix of K81; 0.4.0 doesn't have it.

## How it showed

After the upgrade, a keyed `rolling().mean()` got `IdempotencyKeyError`.

## Cause

As in N343, the hasher for stored fingerprints used the current reducers. That fix had excluded only the names that were new then.

## Fix

It uses the frozen reducers of 0.4.0.

An earlier fingerprint also has the number of calls. Since N93, `node[numpy.int64(0)]` twice is one call and not two, and `node[0]` twice
is two calls if the context has changed in between. `node[key]` now counts how often it returns an existing node, and the comparison tries
each number that an earlier release can have had for those items. A graph without repeated items has only one.

## Test

`tests/regressions/serialization/upgrade_refuses_key_with_ufunc.py`. `test_earlier_fingerprint_counts_repeated_items_as_its_release` has digests of
0.3.0 and 0.4.0.

## Cost

One dict update for each repeated `node[key]`. Not measured.
