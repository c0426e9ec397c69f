# N176: A completed run's page stopped updating

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

It noticed neither the run's deletion nor a shard's return. After restarts, its timeline counted 6 workers on a cluster of 3.

## Cause

Its pollers ended at the final status. A restarted worker has a new ID, and only connected workers have names.

## Fix

The status is always polled, and the timeline until every shard has answered. The summary says "worker processes", which is what
it counts.

## Test

`test_completed_run_notices_a_shards_return_and_its_own_deletion`.

## Cost

A visible page of a completed run makes one request every 1.5 s.
