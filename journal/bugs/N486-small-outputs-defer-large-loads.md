# N486: Small outputs make a fold's large loads run one per heartbeat

## Found by

A model tester, who also proposed the fix. It is a regression of the fix of N483; 0.4.0 doesn't have it.

## How it showed

A fold over tiles of 2 MB and records of 60 kB took 90 s instead of 18 s.

## Cause

The small outputs no longer waited, but still filled the budget.

## Fix

They are listed for their release, and count as 0 bytes.

## Test

`tests/regressions/worker/small_outputs_defer_large_loads.py`.

## Cost

None.
