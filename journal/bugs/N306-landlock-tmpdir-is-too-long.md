# N306: The replacement of `TMPDIR` was too long for Unix sockets

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

`multiprocessing.Manager()` failed in a task under Landlock. The first fix of N169 caused this.

## Cause

`workers/.tmp` below a long cluster path exceeds the 107 bytes of a socket's path.

## Fix

`/tmp` or `/var/tmp` comes first, if it is no ancestor of a hidden path.

## Test

`tests/regressions/executor/landlock_tmpdir_breaks_unix_sockets.py`, which failed before the fix.

## Cost

None.
