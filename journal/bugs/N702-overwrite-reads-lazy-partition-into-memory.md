# N702: `to_textfiles` held a lazy partition in memory once its file existed

**Found by.** A model tester. It is a regression of the fix of N103; 0.4.0 doesn't have it.

**Symptom.** The second run of a script needed 383 MiB more than the first, although nothing read the target.

**Cause.** A generator was read to its end before the write, so that its reads could be monitored.

**Fix.** That happens only if the task has already opened written data.

**Tests.** `tests/regressions/dask_adapter/overwrite_reads_lazy_partition_into_memory.py`.

**Cost.** A generator that first opens its own target while it is being written finds it truncated, as with Dask's synchronous scheduler.
