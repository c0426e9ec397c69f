# N110: an iterator that reuses its items arrived with wrong ones

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Groups of `itertools.groupby` were empty, and a refilled buffer gave sums of 8, 8, 8 instead of 0, 4, 8.

**Cause.** A lazy partition was read into a list before it was pickled. Iterators inside tuples were not read at all.

**Fix.** `graph/dask_iterators.py` records each item's containers, buffers and user records, and reads its nested iterators,
before it requests the next. An item that has changed by the end is replaced with a copy in its recorded state.

**Rejected.** Copying every item would break the identity of sentinels, and multiply an object that all items share.

**Tests.** `tests/regressions/connectors/materialized_iterator_loses_items.py` and `tests/integration/test_dask_values.py`.

**Cost.** Each item of a lazy partition that leaves its task is traversed twice in Python, and its buffers are copied. A large
object that all items share is compared for each. Not measured.

**What remains.** A reused object of another library, such as a dataframe or an XML element, is not recorded.
