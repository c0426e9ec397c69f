# N287: items that share a table took quadratic time

**Found by.** A model tester. A model wrote the fix.

**Symptom.** 5,000 tuples with one dict took 39 s instead of 0.2 s.

**Cause.** N276's fix copied each container in a yielded tuple.

**Fix.** In a tuple, only buffers are recorded.

**Tests.** `tests/regressions/dask_adapter/generator_with_shared_table_is_quadratic.py`.

**Cost.** A list or dict that is refilled inside a yielded tuple arrives in its last state, as in 0.4.0.
