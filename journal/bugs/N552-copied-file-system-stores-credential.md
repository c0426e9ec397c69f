# N552: Zarr's copy of a file system stored the shell's credential

## Found by

A model tester. The fix of N549 reopened this form of N540. A model wrote the fix.

## How it showed

`da.to_zarr(fs.get_mapper(...))` stored `FSSPEC_S3_SECRET`.

## Cause

Zarr makes a file system asynchronous through its JSON, so the copy's credential is no longer the configured object.

## Fix

For an asynchronous instance, the reducer also examines the cached instance that differs only in that option.

## Limits

A copy that the program itself makes through JSON, or whose original is not in fsspec's cache, counts as having a passed credential.

## Test

`test_file_system_has_a_shell_credential_only_if_it_is_passed`.

## Cost

One pass over the class's cached instances for each pickle of an asynchronous file system. Not measured.
