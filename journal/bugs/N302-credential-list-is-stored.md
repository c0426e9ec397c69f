# N302: A credential in a list was stored

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

`FSSPEC_WEBDAV='{"auth": ["ada", "pw"]}'` was stored with a run, as in 0.4.0.

## Cause

The first fix of N161 considered only scalars.

## Fix

That of [N301](N301-option-named-key-is-dropped.md), which compares whole values.

## Test

`tests/regressions/serialization/credential_list_in_variable_is_stored.py`, which failed before the fix.

## Cost

None beyond N301.
