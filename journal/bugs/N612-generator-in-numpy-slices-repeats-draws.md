# N612: One generator in NumPy slices or a two-dimensional array repeats its draws

## Found by

A model tester. 0.4.0 has it too; it is a form of N93. A model wrote the fix.

## Cause

Only `int` and `str` keys, and slices with `int` bounds, were sent to the item tasks.

## Fix

NumPy integers are sent as `int`, also as the bounds of a slice. A tuple of integers and slices is sent as such, and selects from an array of
objects with any number of dimensions. A row counts as a slice. Any other hashable key with a pickle of at most 4 KiB, such as a date or an enum member,
is sent as a digest, which the item task compares with those of the dict's keys. The nodes of a graph are the same as before, and so is its fingerprint.

## Given up

Tasks that take one generator by keys that other tasks compute, or by lists of indices, draw equal numbers without an error. So do those whose key equals
the dict's but has another type, such as `1.0` for `1`. An item task cannot know a computed key of another, which may not exist yet.
Built: an unknown key counted as taking every item. That refused a right program, in which only one task takes the generator (N611).

## Test

`tests/regressions/serialization/generator_in_numpy_slices_repeats_draws.py`, `test_generator_in_items_with_other_keys_is_refused` and its neighbors,
and the expected failure `test_generator_in_items_with_computed_keys_is_refused`.

## Cost

About 11 µs for each such `node[key]`. An item task whose input has generators took 20 ms more for 1,000 taken items with tuple keys.
As with integer keys, a draw is now refused also if the other task only holds the generator.
