# N153: A fold of small outputs spills

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

A fold of 60 kB outputs wrote 5,000 spill files.

## Cause

The shard announces the consumption only of outputs above 64 KiB, so smaller ones stay until their run ends.

## Options

Under memory pressure, let the worker ask in batches which small outputs are consumed.

## Test

`tests/regressions/stress/fold_of_small_outputs_spills.py`, an expected failure.
