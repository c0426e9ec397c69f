# N467: A script's enum loses its own metaclass

## Found by

A model tester. 0.4.0 has it too.

## How it showed

A task iterated over a member that the metaclass's `__iter__` hides, without an error.

## Cause

`create_enum` takes the metaclass from the last base class.

## Still open

No fix has been tried. The metaclass must be sent, without running its `__new__` again.

## Test

`tests/regressions/values/enum_loses_its_metaclass.py`, an expected failure.
