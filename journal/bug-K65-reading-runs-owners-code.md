# K65: Reading another user's result runs that user's code

## Found by

A model's review of 0.4.0. This bug is open. A design exists, but it was not built while the loaders of classes and constants were
changing.

## How it showed

An ordinary user returned an object whose pickle creates a file, and an admin's `result()` created it.

## Cause

Outputs, exceptions, the result's shape and class definitions are all unpickled without restriction.

## Options

Load an untrusted owner's data with a list of allowed globals: built-in containers, dates, paths, the column and array builders
without object dtypes, and the reader's own dataclasses, named tuples and enums. Skip class definitions. Name the owner in the
error, with a way to trust them.

`find_class` alone is not enough. `BUILD` can assign `__code__` of an allowed function, or attributes of an allowed class, so the
loader must refuse those targets. `get_output` and `reuse=` also carry another user's pickle into the reader's own run. And tasks
share an account, so a malicious task can still change another user's outputs.

## Test

`tests/regressions/guards/reading_a_result_runs_its_owners_code.py`, an expected failure.
