# N319: A misspelled call at Python's prompt refuses later submissions

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result. This bug is open.

## How it showed

At `python -i`, a call of a function that does not exist, `ElementTree.register_namespaces(...)`, raised `AttributeError`. The
next `submit` of a task that uses `xml` raised `SerializationError` and named that line. It breaks VAL1, since a valid program is
refused.

## Cause

The fix of N222 records each statement of the prompt before it runs. The check of configuration calls matches names, and does not
test whether the package has such a function.

## Test

`tests/regressions/client/failed_prompt_statement_refuses_submit.py`, an expected failure.
