# N549: A credential that the code passes to fsspec is dropped if the shell has it too

## Found by

A model tester. It is a regression of the fix of N540; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

A password from a file equalled `FSSPEC_WEBHDFS_PASSWORD`, and the task's file system had none.

## Cause

The reducer compared values.

## Fix

It omits a credential only if that is the very object of fsspec's configuration, which `apply_config` passes on.

## Limits

Zarr's copy through JSON is [traced to its original](N552-copied-file-system-stores-credential.md). fsspec returns a cached
instance for equal options, so a passed credential counts as configured if the program has first created that same file system without it.

## Test

`test_file_system_has_a_shell_credential_only_if_it_is_passed`.

## Cost

None.
