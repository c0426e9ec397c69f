# N372: A variable named `seed` turns off the check of generators across runs

## Found by

A model tester. The fix of N92 was incomplete.

## How it showed

With `seed = 42` or an unrelated `random.seed(0)`, replicates were equal without an error.

## Cause

The exemption for a generator that is seeded again matched any name `seed` in the submitting code.

## Fix

It needs a call of that method on something other than `random` or `torch`. `submit_graph` and Dask collections remain unchecked
under N92: a Dask array keeps its generators, and must give the same numbers in each run.

## Test

`tests/regressions/serialization/unrelated_seed_name_disables_generator_check.py`.

## Cost

One disassembly per function on the stack that has such a name.
