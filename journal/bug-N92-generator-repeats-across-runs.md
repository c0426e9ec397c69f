# N92: Runs that share a generator draw equal numbers

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

One generator and one run per replicate gave equal replicates.

## Cause

Each run gets a copy, and the client's generator never advances. The check for shared generators covers only one run.

## Options

Record per client the generators that it has sent and that a task has drawn from, and refuse or advance them.

## Test

`tests/regressions/analyst/generator_repeats_across_runs.py`, an expected failure.
