# N327: groups of `itertools.groupby` arrived empty inside a `map`, a list or a dict

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `(key, map(f, group))` had no items, and a `map` over a loop's variable read its last value.

**Cause.** Only bare groups and generators in tuples were read before the next item.

**Fix.** Each tuple, list, dict and plain instance in an item is searched once, to a depth of 8. An iterator is read if its sources
include a group or a generator, or if it is finite and has a closure. Any other may be shared or endless, and is pickled.

**Tests.** `test_wrapped_group_has_its_items` and `test_map_reads_its_loop_variable_and_an_endless_one_stays_lazy`.

**Cost.** An item with two nested containers takes 30 to 35 instead of 22 µs on a busy machine.
