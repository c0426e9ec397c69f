# N364: A completed retry keeps the failed run's intermediate outputs

## Found by

A model tester. It is a regression of the fix of N133.

## How it showed

Outputs of unverified types stayed on the store until the retry was deleted.

## Cause

A retry took the stored outputs, but not the record of which ones are temporary.

## Fix

It marks them by the same rule as a commit.

## Test

`tests/regressions/store/retry_keeps_temporary_outputs.py`.

## Cost

None.
