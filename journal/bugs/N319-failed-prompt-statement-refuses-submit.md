# N319: A misspelled call at Python's prompt refuses later submissions

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

At `python -i`, a call of a function that does not exist, `ElementTree.register_namespaces(...)`, raised `AttributeError`. The
next `submit` of a task that uses `xml` raised `SerializationError` and named that line. It breaks VAL1, since a valid program is
refused.

## Cause

The fix of N222 records each statement of the prompt before it runs. The check of configuration calls matches names, and does not
test whether the package has such a function.

## Fix

The check resolves the dotted name in the imported package, and ignores a call of a name that does not exist. That covers a notebook's
history too. A call that failed for another reason is still refused, since it may have had its effect.

## Cost

One lookup per unlisted configuration call. It may call a module's `__getattr__`.

## Test

`tests/regressions/serialization/failed_prompt_statement_refuses_submit.py`.
