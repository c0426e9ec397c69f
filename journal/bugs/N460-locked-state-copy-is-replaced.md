# N460: A thread-safe object arrives torn

## Found by

A model tester. It is a regression of the fix of K11; 0.4.0 doesn't have it.

## How it showed

While another thread appended, an object whose `__getstate__` copies a list under its lock had a list that contradicted its count.

## Cause

The live original was pickled in place of that copy, after the lock was released.

## Fix

The copy is sent if the object holds a lock, or if its `__getstate__` has a `with` statement or calls `acquire`. A test for other
threads was rejected, because an output's bytes would depend on it.

## Test

`tests/regressions/serialization/locked_state_copy_is_replaced.py`.

## Cost

Such an object no longer shares that container with another argument, as in 0.4.0.
