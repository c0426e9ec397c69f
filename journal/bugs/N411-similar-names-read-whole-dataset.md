# N411: A lazy dataset is read in full if `day10.nc` is open beside `day1.nc`

## Found by

A model tester. It is a regression of the fix of N101; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

Two pixels of two large netCDF files took 14 to 32 s, against 2 to 4 s.

## Cause

An open file in the same directory counts as a possible backup of the dataset's file if its name starts with that file's stem, and
its ctime exceeds its mtime. Each file that was renamed into place has such a ctime. The contents then decide which file is the dataset's.

## Fix

The rule is narrower. A name that continues a final digit of the stem with a letter or a digit, such as `day10` or `B8A`, is no backup.

## Limits

`rain.nc` is still compared in full, once per open dataset, if a renamed `rain_2020.nc` is open too. That name cannot be told from
`rain_old.nc`, and the libraries expose no descriptor. Requiring that the backup's ctime precedes that of its replacement was
rejected without a trial: a later `chmod` of the backup would then give the wrong file's data.

## Test

`tests/regressions/dask_adapter/similar_names_read_whole_dataset.py`.

## Cost

`day1old.nc` now counts as an unrelated name of `day1.nc`, which is a limit of N101.
