# N342: An unfinished run of 0.4.0 with a dataset or a partial fails after the upgrade

## Found by

A model tester. It is a regression of this release's changes to output bytes.

## How it showed

A lost `xarray.Dataset` without attributes, or a `functools.partial`, failed its restore with `DigestMismatch`.

## Cause

A restore tried the current format first, and then that of 0.4.0. Pickling changes some objects: it turns a dataset's `_attrs`
from None into a dict, and creates a partial's `__dict__`. So the second pickle differed from the committed one.

## Fix

In a run of an earlier release, a restore takes the pickle of 0.4.0 first, from the untouched value. Avoiding those two side
effects would have left others of the kind.

## Test

`tests/regressions/serialization/upgrade_fails_run_with_dataset.py`.

## Cost

A restore in such a run always pickles twice.
