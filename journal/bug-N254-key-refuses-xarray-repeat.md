# N254: a key refused the repeat of a `map_blocks` job

**Found by.** A model tester, on an early fix of this release.

**Symptom.** An unchanged xarray job got `IdempotencyKeyError` in a new process. 0.4.0 accepted it.

**Cause.** The fix of N122 compares dict order, and xarray fills its own dicts in hash order.

**Fix.** A `Dataset` or `DataArray` is compared by its public parts: data variables in order, coordinates and indexes in any
order.

**Tests.** `key_refuses_repeat_of_map_blocks.py`.

**Cost.** Two datasets that differ only in the order of their coordinates count as a repeat.

**Remaining.** Another library that fills a dict in hash order gets the same refusal.
