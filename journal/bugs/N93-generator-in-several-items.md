# N93: One generator in several items of an output repeats its draws

## Found by

A model tester, on 0.4.0. A model fixed it.

## How it showed

Tasks that took different items of one output drew the same numbers.

## Cause

Each item is the output of a task of its own, and those tasks were exempt from the check, so that `node[index]` could pass on one
spawned generator.

## Fix

The function of `node[key]` carries the keys that the graph takes from outputs with several item tasks. An item task passes a
generator on as shared if several of those items hold it. `node[np.int64(0)]` is one node for all its readers, as `node[0]` was.

A simpler rule, to mark every generator that is in two items, would refuse a right program that takes only one of them. That is
why the keys are sent. They are not part of a signature, so adding an item does not prevent `reuse=`.

The keys include slices. A slice's task passes a generator on as shared if another slice or item holds it too. The items of a `deque`,
`UserList`, `UserDict` and one-dimensional array of objects are compared as those of a list.

## Given up

Items of a class with its own `__getitem__` are not compared, nor is a draw inside that method. Built: each item task also called it for the
other keys. That refused a pool that holds one generator twice. But a right program, whose pool of 20 generators appends to a file at each
access, wrote 420 entries instead of 20. Without those calls, `self.generators[index]` and `self.generators[0]` look alike, and marking all
generators would refuse a pool of spawned ones.

## Test

`tests/regressions/serialization/generator_in_several_items_is_not_refused.py`, `test_generator_in_several_taken_items_is_refused` and
its neighbors, and the expected failure `test_generator_in_items_of_own_class_is_refused`.

## Cost

The keys, once per plan. An item task whose input has a generator traverses the taken items. Not measured. A graph that repeats a
NumPy integer key has fewer tasks than on 0.4.0, so its seeds differ.
