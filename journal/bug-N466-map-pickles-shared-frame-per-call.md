# N466: `map` over the groups of a dataframe pickles the shared frame for each call

## Found by

A model tester. It is a regression of the fix that links the cells of dataframes; 0.4.0 doesn't have it.

## How it showed

200 groups of a frame with 20,000 list cells took 9 s to bind, against 0.4 s.

## Cause

Each group shares list cells with the frame, so `_snapshot_jointly` pickles both together for each call.

## Still open

No fix has been tried. The result is right.

## Test

`tests/regressions/values/map_over_groups_pickles_shared_frame.py`, an expected failure.
