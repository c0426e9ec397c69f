# N356: Stored intermediate outputs fill the followers' smaller disks

## Found by

A model tester, with a recorded history. It is a form of N253; 0.4.0 doesn't have it.

## How it showed

With no fault, a run with masked arrays and one integer as its result filled both followers and never ended.

## Cause

The allowance for such outputs came from the leader's disk alone, and only the run's completion releases them.

## Fix

The leader asks each replica's blob service for its free space, and uses the least. A replica that does not answer keeps its last
measurement. Giving up a refused upload was rejected as the fix, because the disks would already be too full for other runs'
outputs.

## Test

`tests/regressions/store/intermediates_fill_smaller_follower_disks.py`.

## Cost

Five small requests per second and replica, without a bucket. One small replica limits the allowance of its whole shard.
