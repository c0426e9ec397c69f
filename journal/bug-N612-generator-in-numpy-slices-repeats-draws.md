# N612: One generator in NumPy slices or a two-dimensional array repeats its draws

## Found by

A model tester. 0.4.0 has it too; it is a form of N93.

## Cause

Only `int` and `str` keys, and slices with `int` bounds, were sent to the item tasks.

## Fix

NumPy integers are sent as `int`, also as the bounds of a slice.

## Still open

Tasks that take one generator by keys of another type, such as tuples, draw equal numbers without an error. Counting every item for such
a key refused right programs (N611). There was no time to try sending those keys.

## Test

`tests/regressions/guards/generator_in_numpy_slices_repeats_draws.py`. Its case `two-dimensions` is an expected failure.
