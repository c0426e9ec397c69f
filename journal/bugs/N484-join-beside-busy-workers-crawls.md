# N484: A join's loads run one per heartbeat while other workers are busy

## Found by

A model tester. 0.4.0 has it for large outputs, and the fix of N153 extended it to small ones.

## How it showed

With four of five workers busy, 2,000 loads of 60 kB took 70 s on the idle one, against 14 s.

## Cause

A run's required size is divided by all workers of its pool, so one worker's budget is too small. Only the run's frontier task is
then admitted.

## Fix

That of [N483](N483-recursive-fold-runs-one-task-per-heartbeat.md). The small outputs take 15 s again. 400 loads of 2 MB take 15 s instead of about 125 s,
and 11 s without the busy workers.

## Test

`tests/regressions/worker/join_beside_busy_workers_runs_one_task_per_heartbeat.py`.

## Cost

See N153 and N483.
