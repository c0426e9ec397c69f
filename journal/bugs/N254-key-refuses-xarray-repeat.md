# N254: a key refused the repeat of a `map_blocks` job

**Found by.** A model tester, on an early fix of this release.

**Symptom.** An unchanged xarray job got `IdempotencyKeyError` in a new process. 0.4.0 accepted it.

**Cause.** The fix of N122 compares dict order, and xarray fills its own dicts in hash order.

**Fix.** A `Dataset` or `DataArray` is compared by its public parts: data variables in order, coordinates and indexes in any
order.

**Tests.** `key_refuses_repeat_of_map_blocks.py`.

**Cost.** Two datasets that differ only in the order of their coordinates count as a repeat.

## Given up

Another library that fills a dict in hash order gets the same refusal. No fix exists: two dicts in different order are different arguments, since a task can
iterate over them, and the fingerprint cannot know that a task does not. Ignoring the order is what 0.4.0 did, and it returned another graph's result (N122).
The refusal names the key, and a fixed `PYTHONHASHSEED` avoids it.

Built: ignoring the order only for dicts inside a library's objects. A `graphlib.TopologicalSorter` whose nodes were added as `b`, `a` then
repeated the key of one with `a`, `b`, and got that run's order as its result, without an error.
