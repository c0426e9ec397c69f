# N303: The client's secret in a local module was stored

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

A cluster file's text in a module's source passed the check at submission.

## Cause

Sources and task keys are compressed before the search.

## Fix

The search decompresses both.

## Test

`tests/regressions/serialization/secret_in_local_module_is_not_refused.py`, which failed before the fix.

## Cost

Each submission decodes its environments and decompresses their sources. Not measured.
