# N304: Root without `CAP_SETPCAP` could not start nodes under Landlock

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

The isolation failed with `EPERM`. The first fix of N165 caused this.

## Cause

A change of the bounding set needs that capability.

## Fix

Under Landlock the process lowers its own sets with `capset`, which needs none. `no_new_privs` keeps an `execve` from restoring
them.

## Test

`tests/regressions/executor/root_without_setpcap_does_not_start.py`, which failed before the fix.

## Cost

None.
