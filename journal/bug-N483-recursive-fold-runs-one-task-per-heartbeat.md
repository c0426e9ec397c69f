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

## Still open

Large outputs still run one per heartbeat. Admitting a window of tasks from the frontier has not been tried. The run makes
progress, and its result is right.

## Test

`tests/regressions/workers/recursive_fold_runs_one_task_per_heartbeat.py`. Its case `--large` is an expected failure.

## Cost

Such a fold can spill small outputs, as in 0.4.0.
