# N169: Under Landlock, users' tasks failed below `TMPDIR`

## Found by

A model tester, with `tests/regressions/executor/landlock_below_tmpdir_fails_user_tasks.py` on 0.4.0. A model wrote the fix.

## How it showed

Every task of an issued user failed with `Permission denied` for its temporary directory.

## Cause

Landlock cannot allow new entries in an ancestor of a hidden path, and the executor creates one in `TMPDIR`.

## Fix

If `TMPDIR` is such an ancestor, executors get `workers/.tmp`, which is always accessible. That also serves the operator's tasks.

## Test

The script above.

## Cost

Temporary files are then on the cluster's disk.
