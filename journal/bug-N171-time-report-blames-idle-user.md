# N171: The time report names a user who held no slot

## Found by

A model tester with a browser, on 0.4.0. This bug is open.

## How it showed

A waiting run's report blamed a user whose wide phase came later. The holders added up to 7.9 of 6 slots.

## Cause

The history has one row per run, with its mean slot count from its first execution to its end.

## Options

Nothing is built yet. Several rows per run, one for each phase, need no new table, but multiply what outlives a run's deletion
(N25). Reading the archives of the runs that overlap the wait is exact, but costs a decode per run and fails for deleted runs.
Refining only the few largest estimates from their archives looks best.

## Test

`test_wait_does_not_name_a_user_whose_run_was_between_two_executions`, an expected failure.
