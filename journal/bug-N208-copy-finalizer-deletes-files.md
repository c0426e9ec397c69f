# N208: A copy's finalizer deletes the original's files

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

An object that removes its files when it is collected did so in an executor, while the client still used them.

## Cause

A copy has the class's finalizer, and the same paths as the original.

## Test

`tests/regressions/state/copy_finalizer_deletes_files.py`, an expected failure.
