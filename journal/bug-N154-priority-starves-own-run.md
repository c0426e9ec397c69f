# N154: Higher priorities starve a user's own run

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

A run made no progress while its user kept submitting runs of a higher priority.

## Cause

Among one user's runs, priority is compared before urgency, with no aging.

## Options

Let a run's wait bound the effect of priority.

## Test

`tests/regressions/stress/priority_starves_own_run.py`, an expected failure.
