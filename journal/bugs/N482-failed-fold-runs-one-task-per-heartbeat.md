# N482: After a failure, a fold with `finish_branches` runs one task per heartbeat

## Found by

A model tester. The fixes of N152 and N153 extended it to returned graphs and small outputs; 0.4.0 has it for large outputs.

## How it showed

One failed tile made the remaining 300 loads take 90 s instead of 9 s, on idle slots.

## Cause

The readers after the failed task never run, so their inputs filled the memory budget. The run's required size still assumed that
they are released.

## Fix

The window of N483 admits one load per slot, and the run takes 12 s. The first fix released nothing in the required size of a run with a
failure. That ended the backpressure of its other branches (N507), and is undone.

## Test

`tests/regressions/worker/failed_fold_runs_one_task_per_heartbeat.py`.

## Cost

That of N483.
