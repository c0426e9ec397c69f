# N403: A copy's `__del__` that replaces a file loses its rows

## Found by

A model tester. It is a regression of the fix of N208; 0.4.0 doesn't have it.

## How it showed

`path.unlink(missing_ok=True)` raised in `__del__`, so the write after it never ran.

## Cause

An audit hook can refuse a deletion only by raising, which ends the finalizer.

## Fix

The hook lets a finalizer run if the user's code in it names anything that writes, and ignores a path that does not exist.

## Test

`tests/regressions/serialization/copy_finalizer_cannot_rewrite_file.py`.

## Cost

A `__del__` that both writes and deletes can delete the original's files again, as in 0.4.0. Which of its deletions are meant for
a copy cannot be told from its code.
