# N400: A returned object's finalizer that writes a file never runs

## Found by

A model tester. It is a regression of the fix of N208; 0.4.0 doesn't have it.

## How it showed

The rows that a `weakref.finalize` appends were lost.

## Cause

Every finalizer with an existing path was detached.

## Fix

Only one that deletes is detached: a known function such as `shutil.rmtree`, or the user's code that names one and names nothing
that writes. Any other runs, as in 0.4.0.

## Test

`tests/regressions/serialization/detached_finalizer_loses_rows.py`.

## Cost

A finalizer that both writes and deletes can delete the original's files again.
