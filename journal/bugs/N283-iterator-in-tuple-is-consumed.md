# N283: an iterator in a returned tuple was read once per reference

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `(values, values)` had an empty second item, and an endless iterator in a tuple hung.

**Cause.** A regression of N110, which read every iterator in a tuple.

**Fix.** In a tuple, only generators, groups of `groupby` and CSV readers are read, each once.

**Tests.** `tests/regressions/dask_adapter/iterator_in_tuple_is_consumed.py`.

**Cost.** None.

**What remains.** A `map` over a group of `groupby`, inside a yielded tuple, still arrives empty.
