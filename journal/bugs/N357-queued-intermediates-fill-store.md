# N357: Queued intermediate outputs fill the store after a stall

## Found by

A model tester, with a recorded history. It is a form of N253; 0.4.0 doesn't have it.

## How it showed

After the blob processes had paused for 12 s, the queued outputs filled all disks, and the run never ended.

## Cause

Each heartbeat renewed a worker's allowance, and its unfinished uploads counted nowhere.

## Fix

A worker's unfinished uploads to a shard count against its allowance there.

## Test

`tests/regressions/store/queued_intermediates_fill_store.py`.

## Cost

While uploads stall, more outputs of unverified types stay on their workers.
