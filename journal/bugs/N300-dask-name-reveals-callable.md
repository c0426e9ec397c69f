# N300: A Dask task's name revealed its callable

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

`caravel status` of a shared run showed every user `Calibrate(password='...')`. 0.4.0 does the same.

## Cause

Dask names a key after the first 50 characters of `str(callable)` if the callable has no `__name__`. The name and the key are
stored, and readers of a shared run get both.

## Fix

A task's name ends before a parenthesis, and a stored key omits the text from there to Dask's token. A class whose own `__str__`
has a secret and no parenthesis is not covered.

## Test

`tests/regressions/dask_adapter/shared_dask_task_name_reveals_password.py`, which failed before the fix.

## Cost

One regular expression per key at submission; not measured.
