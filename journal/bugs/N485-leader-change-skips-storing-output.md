# N485: After a leader change, an output of an unverified type is not stored

## Found by

A model tester. The fix of N356 opened this gap in that of N133; 0.4.0 stores no such output.

## How it showed

A worker crash soon after a leader change failed a deterministic run with `DigestMismatch`, in 15 of 23 attempts.

## Cause

A new leader's allowance was 0 until its first measurement, which waits up to 1 s for the lost replica.

## Fix

It starts with the measurement of its own disk.

## Test

`tests/regressions/worker/leader_change_skips_storing_unverified_output.py`.

## Cost

For that second, a smaller follower's disk is not considered.
