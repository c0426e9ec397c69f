# N378: A key ignores the closures of a local enum or metaclass

## Found by

A model tester. 0.4.0 has it too; it is a form of N255.

## How it showed

A key returned the first run for another value in such a closure, or in a `__dunder__` attribute.

## Cause

The fingerprint of a local class omitted those.

## Fix

It has the user's methods of an enum, the metaclass, and each attribute that is a number or text.

## Test

`tests/regressions/serialization/key_ignores_closures_of_local_enum.py`.

## Cost

Not measured; only keyed submissions pay it.
