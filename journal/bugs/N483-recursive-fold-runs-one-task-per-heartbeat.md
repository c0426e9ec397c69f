# N483: A deep recursive fold runs one load per heartbeat

## Found by

A model tester. 0.4.0 has it for large outputs, and the fix of N153 extended it to small ones.

## How it showed

A fold of 2,000 outputs of 60 kB over 40 returned levels took over 90 s on idle slots, against 15 s.

## Cause

The loads of the outer levels are ready first, fill the budget, and are read last. The inner loads then run only as the run's
frontier. The tester's first guess, that deep positions tie, was wrong.

## Fix

Tasks with small outputs are never deferred again, as in 0.4.0, and the fold takes 15 s.

Two narrower attempts failed. Admitting them by the size of the earlier outputs alone let the fold of N153 spill
in one of four runs. Admitting only a window of them did not help this fold.

For large outputs, a frontier that had to be taken from the deferred tasks now admits the next ones too, up to one per slot. Their bytes are limited to
half the budget, plus what the disk spills while they run. Every unread output between the frontier and a task counts against that window. Otherwise a
pipeline whose second stage is the frontier at each step would admit further loads without end. The fold of 2 MB tiles takes 13 s instead of 90 s.

The fix of N152 had extended this bug to returned graphs. A fold of 240 returned loads whose four sections become ready in reverse order
took 9.5 s on 0.4.0, which had no backpressure there, and had done 427 of 724 tasks after 30 s. It now takes 15 s.

## Test

`tests/regressions/worker/recursive_fold_runs_one_task_per_heartbeat.py`, and the tests of the window in `tests/unit/test_output_budget.py`.

## Cost

Such a fold can spill small outputs, as in 0.4.0, and one window of large ones. Each window waits for a heartbeat, so slots are idle in between:
the returned loads above take 1.6 times as long as on 0.4.0.
