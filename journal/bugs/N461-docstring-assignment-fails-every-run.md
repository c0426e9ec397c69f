# N461: A script that assigns `__doc__` and names a native class fails every task

## Found by

A model tester. 0.4.0 has it too.

## How it showed

With `wrapper.__doc__ = f.__doc__` and `numpy.float32` in one script, each task failed to set the `__doc__` of an immutable type.

## Cause

A constant of any class that the script passes on counts as a possible patch if the script assigns that name anywhere.

## Fix

An immutable class is skipped, since nothing can have patched it.

## Test

`tests/regressions/serialization/docstring_assignment_fails_every_run.py`.

## Cost

None.
