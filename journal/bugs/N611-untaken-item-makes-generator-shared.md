# N611: An item that no task takes makes a generator shared

## Found by

A model tester. It is a regression of the fix of N93; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

With one slice, NumPy integer or tuple among the keys, a draw from a generator that only one task takes was refused.

## Cause

Such a key counted as taking every item.

## Fix

A NumPy integer is sent as an `int`. An item's task ignores slices and keys of other types.

## Test

`tests/regressions/serialization/untaken_item_makes_generator_shared.py`.

## Cost

Items with keys of other types, such as tuples, are no longer compared, as on 0.4.0 (N612).
