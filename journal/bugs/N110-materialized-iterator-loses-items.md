# N110: an iterator that reuses its items arrived with wrong ones

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Groups of `itertools.groupby` were empty, and a refilled buffer gave sums of 8, 8, 8 instead of 0, 4, 8.

**Cause.** A lazy partition was read into a list before it was pickled. Iterators inside tuples were not read at all.

**Fix.** `graph/dask_iterators.py` reads an item's nested iterators and copies its containers and buffers before it requests the
next. A copy is used if the same memory is yielded again and changes.

**Rejected.** The first fix traversed whole items and restored each one that changed, which caused N275 and N276.

**Tests.** `tests/regressions/dask_adapter/materialized_iterator_loses_items.py` and `tests/integration/test_dask_values.py`.

**Cost.** A shallow copy of each item of a lazy partition that leaves its task, and a copy of its buffers. Not measured.

**Records and dataframes.** `graph/dask_item_history.py` also copies the attributes of a plain instance, and a dataframe. The
containers and buffers in those attributes are copied only for the first 16 objects and for repeated ones, since all items may refer to
one table. With the search of [N327](N327-wrapped-groups-arrive-empty.md), an item of a dataclass takes 24 instead of 5 µs on a busy machine.

## Given up

A reused object that is nested deeper, such as a list in a yielded tuple, or whose class has its own pickle, arrives in its last state.
Copying whole items was the first fix, and it broke three programs: a record that is completed after its yield (N275), linked records
(N276), and tuples that share a table (N287). A shared table that grows and a refilled list look the same at each yield, and the right
state depends on whether the reader consumes the items one by one. `test_reused_list_in_a_tuple_has_its_state_at_the_yield` is the
expected failure.

## Since 0.6.0

Such items are [refused](../refusing-heuristics.md#items-of-dask-generators). A large or deeper object that ends in its first state is still missed, which is the expected failure now.
