# N171: The time report names a user who held no slot

## Found by

A model tester with a browser, on 0.4.0.

## How it showed

A waiting run's report blamed a user whose wide phase came later. The holders added up to 7.9 of 6 slots.

## Cause

The history has one row per run, with its mean slot count from its first execution to its end.

## Fix

The leader counts the slots that a run's commits held at each sampled time: from the record of an unfinished run, and from the archives of
the 64 finished runs with the highest means, up to about 8 MiB. Further runs, and failed or cancelled attempts, still count with their means.

## Given up

A deleted run has no archive, and counts with its mean. Its exact times would need space per task after its deletion. We instead tried to
[delete its row](N25-deleted-run-keeps-usage-rows.md), which names nobody wrongly, but then reports omitted the users who did hold the slots.

## Test

`test_wait_does_not_name_a_user_whose_run_was_between_two_executions`. Its case with a deleted run is an expected failure.

## Cost

A report of a run that waited reads and decodes those archives on each shard. Not measured.
