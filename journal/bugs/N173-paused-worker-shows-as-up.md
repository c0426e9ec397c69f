# N173: A paused worker showed as reconnected

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

With two shards, a stopped worker was "reconnected" and "up" two seconds after its loss.

## Cause

The shard on which it owned nothing still listed it, and any listing after a loss counted as a reconnection.

## Fix

The dashboard ignores a listing whose last heartbeat precedes a shard's loss of that worker by silence.

## Test

`test_paused_worker_is_lost_until_it_resumes`.

## Cost

None. It compares the clocks of two leaders, so their skew delays "reconnected" by that much.
