# Fused branches

## Problem

A rolling range over a 91 MiB cube took 2.7 to 3.3 times the CPU time of Dask's threads, against an aim of 3.
[Shared log rounds](store-group-commit.md#short-tasks-with-chunks-of-a-few-hundred-kb) had already been tried.
