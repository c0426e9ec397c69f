# N375: Two keys for one item share its generator unnoticed

## Found by

A model tester. The fix of N93 was incomplete.

## How it showed

`node[2]` and `node[-1]` gave two tasks the same draws. So do overlapping slices, and generators inside arrays of objects.

## Cause

The check counted positions, and not keys.

## Fix

It counts keys. Slices and arrays of objects stay open under N93.

## Test

`tests/regressions/serialization/generator_in_overlapping_items_is_not_refused.py`.

## Cost

None.
