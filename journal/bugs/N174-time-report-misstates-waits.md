# N174: The time report misstated two waits

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

It said "no task was executing" of a run of 68,574 tiny tasks. It counted a task's whole queueing before a worker's loss as lost
work.

## Cause

The first text stood for a sampled mean below 0.05 slots. For the second, nothing recorded when the worker was lost.

## Fix

The text now states the mean. From transitions of version 4, a task's first loss records its time. The wait until one execution
before that is `queue`, since a lost attempt ran no longer than a whole one.

## Test

`test_wait_among_tiny_tasks_does_not_deny_them` and `test_wait_before_a_worker_loss_is_not_recovery`.

## Cost

None.

## Limits

The time to notice a silent worker, about 2 s, now counts as `queue`: the log does not have the worker's last contact.
