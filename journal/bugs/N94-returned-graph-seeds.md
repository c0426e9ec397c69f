# N94: A returned graph's seeds differ from those of `run_sequential`

## Found by

A model tester, on 0.4.0. A model fixed it.

## How it showed

The same seeded program gave other numbers on a cluster.

## Cause

A task's position selects its seed. The placeholder of a passed-on input counted in the depths by which a fold's tasks are sorted,
and `run_sequential` has no placeholders.

## Fix

The sort, and the test for whether to sort, ignore placeholders. Stored graphs keep their positions, and so their seeds.

## Test

`tests/regressions/graph/returned_graph_seeds_differ_from_run_sequential.py`, and
`test_passed_input_does_not_change_the_seeds_of_a_returned_graph` on both sides of the depth limit.

## Cost

One more pass over the edges of a deep graph. Not measured.
