# N301: An option named like a credential was dropped

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

A Dask option `*-key` that the program set did not reach its tasks. The first fix of N161 caused this.

## Cause

That fix withheld a value that was a substring of any private variable with the library's prefix.

## Fix

The library's own parser turns the private variables into options. An option is withheld only if it has the same path and value as
one of those.

## Test

`tests/regressions/dask_adapter/dask_option_named_key_is_dropped.py`, which failed before the fix.

## Cost

One parse per option that is named like a credential, when the context changes.
