# N408: A seeded Dask write draws other numbers once its files exist

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

A seeded script whose function draws from a global generator wrote other CSV files when it was repeated.

## Cause

Existing files separate the function from its write. That changes the positions of the tasks, which select their seeds.

## Fix

The function and its write to a file are one task, whether or not the file exists. See
[N415](N415-separated-write-exceeds-task-limit.md) for the mechanism and its cost.

An earlier attempt separated every such write. This script then passed, but the first `to_csv` of
`unpicklable_chunk_is_not_written.py csv`, to a new directory, failed with `TypeError` (N401).

## Test

`tests/regressions/dask_adapter/seeded_write_differs_when_files_exist.py`.

## Given up

Parquet or ORC files that are written over existing ones still get other draws, in the script's case `parquet`. That write must be a task of its
own (N704). Separating it for a new directory too gave equal draws, but then one worker's crash failed an ordinary write (N727).
