# N343: A key of 0.4.0 refuses its repeat if an argument is a CRS or a geometry

## Found by

A model tester. It is a regression of the fixes of K83 and N211.

## How it showed

After the upgrade, an unchanged keyed program got `IdempotencyKeyError`.

## Cause

The hasher for stored fingerprints used the current reducers, which have gained those of geometries and coordinate systems.

## Fix

That hasher skips them. A keyed `Bag.groupby` was refused too, because the fix of N111 wraps its grouper, so the hash now omits that wrapper.

## Test

`tests/regressions/serialization/upgrade_refuses_key_with_crs.py`.

## Cost

None.
