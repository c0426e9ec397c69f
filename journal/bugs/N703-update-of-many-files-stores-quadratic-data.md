# N703: a Dask update of many files stored quadratic data

**Found by.** A model tester. It is a regression of the fix of N415; 0.4.0 doesn't have it.

**Symptom.** An update in place of 2,000 one-line CSV files stored 230 MB before its first write.

**Cause.** Each returned write had its own copy of all written locations, to monitor the steps after it.

**Fix.** The locations are passed on only if another write follows in the same task. Other later steps are checkpointed instead.

**Tests.** `tests/regressions/dask_adapter/update_of_many_files_stores_quadratic_data.py`.

**Cost.** The output of such later steps is stored. Each returned write still has 32 KiB of padding.
