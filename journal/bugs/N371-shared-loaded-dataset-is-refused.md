# N371: Another user cannot read a shared dataset that was loaded from a file

## Found by

A model tester. It is a regression of the fix of K65; 0.4.0 doesn't have it.

## How it showed

The restricted load refused xarray values from Zarr, netCDF and raster files, although their data was in memory, and a few other
plain values.

## Cause

Their `encoding` has codecs, and their `_close` refers to the open file. Neither was listed.

## Fix

The common codecs, categorical variables, `sizes`, `ChainMap` and IP interfaces are listed. So are dateutil's time zones and a `dok_array`.
An opened image is built only by its `__setstate__`, since its constructor, or its `load` with a `tile`, would open a file.

A file manager cannot be listed: it has an opener and a path of the owner's choice. After a refusal, a reader loads the value again with
`restricted/file_handles.py`. There each refused global or call, and whatever is built from one, is an inert object. The load succeeds only
if all of those belong to an xarray value's `_close` or a rioxarray accessor's `_manager`, which become None, and nothing else holds one.
So unread data is still refused, and no state is skipped silently. This needs no list of backends, and also reads the outputs of 0.4.0.

## Not chosen

Dropping the handle when the output is serialized. rioxarray reads the source's profile and `clip(from_disk=True)` through `_manager`, so
the owner's own results would differ from a direct call's.

## Limits

`get_output` and `reuse=` still refuse an untrusted user's value with a handle. An executor loads the stored bytes without restrictions, so
the reader's task could open the owner's path. The value of `result()` can be passed instead.

## Test

`tests/regressions/serialization/shared_loaded_dataset_is_refused.py`, `test_only_a_loaded_dataset_loses_its_file_handle` and its neighbors, and
`test_file_handle_of_a_loaded_dataset_reaches_no_task`.

## Cost

A value with a handle, or a refused one, is loaded twice. Not measured.
