# N94: A returned graph's seeds differ from those of `run_sequential`

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

The same seeded program gave other numbers on a cluster.

## Cause

The two number a returned graph's tasks differently, because one counts the placeholders of inputs.

## Options

Number tasks without placeholders, for new plans only, so that stored runs keep their seeds.

## Test

`tests/regressions/client/returned_graph_seeds_differ_from_run_sequential.py`, an expected failure.
