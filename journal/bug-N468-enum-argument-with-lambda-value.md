# N468: An enum member whose value is a lambda fails as an argument

## Found by

A model tester. 0.4.0 has it too.

## How it showed

The task failed when it loaded its arguments.

## Cause

Not traced. A member is looked up by its value, and a copy of a lambda equals no other.

## Still open

No fix has been tried. Passing the member's name works.

## Test

`tests/regressions/values/enum_argument_with_lambda_value.py`, an expected failure.
