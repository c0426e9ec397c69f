# N152: A fold over returned graphs spills

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

Most tiles of such a fold went to spill files.

## Cause

The leader releases an output at its last reader's index, which precedes that of a returned task. The run's required size is then
the sum of all outputs.

## Options

Order returned tasks at their parent's position in the memory budget.

## Test

`tests/regressions/workers/fold_over_returned_graphs_spills.py`, an expected failure.
