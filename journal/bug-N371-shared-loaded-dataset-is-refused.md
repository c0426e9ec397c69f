# N371: Another user cannot read a shared dataset that was loaded from a file

## Found by

A model tester. It is a regression of the fix of K65; 0.4.0 doesn't have it.

## How it showed

The restricted load refused xarray values from Zarr, netCDF and raster files, although their data was in memory, and a few other
plain values.

## Cause

Their `encoding` has codecs, and their `_close` refers to the open file. Neither was listed.

## Fix

The common codecs, categorical variables, `sizes`, `ChainMap` and IP interfaces are listed.

## Still open

A value that still refers to its file manager is refused, since loading that would let its owner name any opener. So are an opened
image, a `dok_array` and a time with `tzlocal`. The error names the owner, and docs/security.md has the remedies. Dropping
`_close` when a loaded dataset is serialized has not been tried.

## Test

`tests/regressions/guards/shared_loaded_dataset_is_refused.py`. Three of its cases are expected failures.

## Cost

None.
