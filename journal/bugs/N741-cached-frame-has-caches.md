# N741: a cached function's dataframe pickles what other tasks have cached in it

- **Found by:** a model tester. For a plain dataframe or sparse matrix, 0.5.0 has the same rule.
- **Symptom:** A task returns the result of a cached or setup function. After a crash, its recomputation fails with `DigestMismatch`.
- **Cause:** That object outlasts a task. A read fills the `_cache` of its datetime column, or sorts a sparse matrix's indices in place, and the pickle has both.
  A sorted matrix also fails beside an unverified object, which made 0.5.0 store the output.
- **Test:** `tests/unit/test_output_remainders.py`.

## Fix

The pickle of a datetime, timedelta, categorical or string array omits its `_cache`. A sort changes a matrix's own arrays, so a sparse output of such a task is unverified
and its arrays are saved, as for masked and geospatial ones. The same rule for dataframes would have stored every frame of strings of a task that calls any cached function.
