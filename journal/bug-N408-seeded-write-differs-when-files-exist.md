# N408: A seeded Dask write draws other numbers once its files exist

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

A seeded script whose function draws from a global generator wrote other CSV files when it was repeated.

## Cause

Existing files separate the function from its write. That changes the positions of the tasks, which select their seeds.

## Still open

One attempt separated every such write, whether or not its files exist. This script then passed, but the first `to_csv` of
`unpicklable_chunk_is_not_written.py csv`, to a new directory, failed with `TypeError` (N401). So it was discarded.

Two others were not built. An idle task after each fused write would give equal positions, but would extend N415 to new files. Numbering
the separated writes last would also schedule them last. Seeds that do not depend on positions have not been tried.

## Test

`tests/regressions/state/seeded_write_differs_when_files_exist.py`, an expected failure.
