# N277: a pool that waited for a program was killed as deadlocked

**Found by.** A model tester. A model wrote the fix.

**Symptom.** After a task had used Zarr, conversions of 17 s ran twice.

**Cause.** A regression of K49's fix, which ignored grandchildren and accepted any earlier thread.

**Fix.** A fork with a child is not deadlocked, and the executor must have loaded Polars or OpenMP.

**Tests.** `tests/regressions/worker/working_pool_is_killed_as_deadlock.py`.

**Cost.** A fork's hang on another library's pool is not detected.
