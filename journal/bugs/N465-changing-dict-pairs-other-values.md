# N465: A large dict that another thread updates pairs its keys with other values

## Found by

A model tester. 0.4.0 has it too, less often.

## How it showed

A window of recent tiles reached the task with every key on another key's value, without an error.

## Cause

The keys were encoded before the values were read. The size stayed equal, so nothing noticed the change.

## Fix

A large dict or list is copied in one native call before its columns are encoded.

## Test

`tests/regressions/serialization/changing_dict_pairs_keys_with_other_values.py`.

## Cost

One shallow copy of each such collection. Not measured.
