# N110: an iterator that reuses its items arrived with wrong ones

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Groups of `itertools.groupby` were empty, and a refilled buffer gave sums of 8, 8, 8 instead of 0, 4, 8.

**Cause.** A lazy partition was read into a list before it was pickled. Iterators inside tuples were not read at all.

**Fix.** `graph/dask_iterators.py` reads an item's nested iterators and copies its containers and buffers before it requests the
next. A copy is used if the same memory is yielded again and changes.

**Rejected.** The first fix traversed whole items and restored each one that changed, which caused N275 and N276.

**Tests.** `tests/regressions/connectors/materialized_iterator_loses_items.py` and `tests/integration/test_dask_values.py`.

**Cost.** A shallow copy of each item of a lazy partition that leaves its task, and a copy of its buffers. Not measured.

**What remains.** A reused instance of any other class, such as a user's record or a dataframe, arrives in its last state.
