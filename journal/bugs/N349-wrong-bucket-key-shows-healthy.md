# N349: A replica with a wrong bucket key shows as healthy

## Found by

A model tester. 0.4.0 has it too.

## How it showed

After a typo in a rotated key, each restarted replica looked healthy, so the documented rolling restart made every stored output
unreadable.

## Cause

The probe at the start treated a refused request like an outage, which must not stop a shard.

## Fix

If the bucket refuses a read as well as the write, the replica is `unverified` and names the cause. An outage, or a bucket that
refuses only writes, still stops no replica.

## Test

`tests/regressions/store/wrong_bucket_key_shows_healthy.py`.

## Cost

One more request after a failed probe.
