# N276: a lazy partition of linked records never left its task

**Found by.** A model tester. A model wrote the fix.

**Symptom.** 36 records with neighbors exceeded a timeout of 20 s.

**Cause.** A regression of N110's first fix, whose traversal visited every path.

**Fix.** Only an item, the members of its tuples and the buffers directly in them are recorded.

**Tests.** `tests/regressions/dask_adapter/generator_of_linked_records_hangs.py`.

**Cost.** A reused object that is nested deeper is no longer copied.
