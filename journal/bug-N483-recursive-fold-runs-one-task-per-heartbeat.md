# N483: A deep recursive fold runs one load per heartbeat

## Found by

A model tester. The fixes of N152 and N153 extended it to small outputs, which 0.4.0 folds at full speed.

## How it showed

A fold of 40 returned levels under a small memory limit was still running after 45 s, on idle slots.

## Cause

The positions of levels beyond about 15 tie, so workers order them by index. That is the reverse of the order of their readers.

## Still open

No fix has been tried. The run makes progress, and its result is right.

## Test

`tests/regressions/workers/recursive_fold_runs_one_task_per_heartbeat.py`, an expected failure.
