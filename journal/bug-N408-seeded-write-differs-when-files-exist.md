# N408: A seeded Dask write draws other numbers once its files exist

## Found by

A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

## How it showed

A seeded script whose function draws from a global generator wrote other CSV files when it was repeated.

## Cause

Existing files separate the function from its write. That changes the positions of the tasks, which select their seeds.

## Still open

Separating every such write would make the seeds equal, but would refuse unpicklable partitions also for new files (N401). Seeds
from Dask's keys have not been tried.

## Test

`tests/regressions/state/seeded_write_differs_when_files_exist.py`, an expected failure.
