# N374: A restricted load takes special attributes from a mapping proxy

## Found by

A model tester. The fix of K65 was incomplete.

## How it showed

Another user's result set `__array_interface__`, with an inert marker, on an object in an admin's process.

## Cause

Only a dict's names were checked, and the unpickler takes any mapping as a state.

## Fix

A state that has `items` and is no dict is refused.

## Test

`tests/regressions/serialization/restricted_load_sets_special_attribute.py`.

## Cost

None.
