# N286: an update in place recomputed a shared mean from rewritten files

**Found by.** A model tester. A model wrote the fix.

**Symptom.** After a worker's crash, -67.5 and 32.5 were stored instead of 0.

**Cause.** N278's fix checkpointed only the inputs of writes. Also, a target that was opened by its own path did not match the
groups above it, which left two forms of N279 open.

**Fix.** Every value that derives from a read by path or group, and that leaves its task anyway, is checkpointed. The groups above
a target count as written.

**Tests.** `tests/regressions/dask_adapter/parquet_update_rereads_written_files.py`.

**Cost.** All intermediate outputs of such an update pass through the store. Not measured.

**What remains.** A group in object storage above a separately opened target is recognized only if its path has `.zarr`.
