# N416: A cached loader hides the read of an update in place

## Found by

A model tester's lead, which a model developer reproduced and fixed. It is a form of N103.

## How it showed

Six chunks came from a `functools.cache` loader that computed the path of the written array. Only one was checkpointed, so a repeat of
the others could have loaded the updated array. The missing checkpoints were observed; no worker was killed.

## Cause

The monitor saw only the task with the cache miss. A cache lasts for the run in its executor.

## Fix

Once a monitored task has read written data, each later monitored task of that run in that executor is checkpointed too.

## Limits

A cache that a setup function, or a task that precedes no write, has filled is not noticed: neither is monitored. That remains part of N103.

## Test

`tests/regressions/executor/cached_loader_hides_updated_read.py`, which also checks that a later run without such a read has no checkpoints.

## Cost

A graph that updates through a computed path may also store chunks of its other functions. An executor keeps the ID of each such run.
Not measured.
