# N64: a gzip file that a task left open had no data

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A task wrote through a cached `gzip.open(path, "ab")`. The run completed, and the file had no rows.

**Cause.** Only three types of `io` were flushed, and an executor ends by SIGKILL, so no finalizer runs.

**Fix.** Every writable stream is flushed, and so are C streams and h5py, PyTables and netCDF4 files. A flush is not enough for a
format with a trailer (gzip, bz2, lzma, Zstandard, ZIP, tar, Parquet, rasterio). Those writers are closed when the task ends, and
the executor exits, so no cache returns a closed file.

**Rejected.** Closing at the end of the run is too late: the client learns of the end as early as the worker. Ending a compressed
member in place needs private attributes of each class.

**Tests.** `tests/regressions/executor/open_gzip_file_loses_writes.py` and `tests/integration/test_open_writers.py`.

**Cost.** A new executor after each task that leaves such a file open. The next task opens the file again, so mode `"w"` truncates
it, as it always did when two executors ran the tasks.

**Hidden writers.** A remote fsspec file has no descriptor, so `executor/hidden_writers.py` records those that are created. They
are closed last, which uploads them. The collector does not list Arrow's streams. So once for each write-only descriptor that no Python
stream explains, the heap is traversed for them. That takes a fraction of a second, and only if Arrow is imported; not measured.
At first a closed IPC writer was closed again, which appended a second footer.
The Zstandard, PyTables, ORC and `simplecache` rows have no test.

## Given up

A writer of an unlisted class that keeps its own buffer is not flushed. It has no known method for that, so only its finalizer writes
the buffer. `test_unlisted_writer_is_written_out` is the expected failure.

One attempt ran the finalizers that name `write`, and ended the executor, after each task that left a descriptor open which no Python
stream explains. That test then passed. But the next task opened its file again and truncated it, so
`test_tasks_append_through_a_kept_arrow_stream`, which is right today, kept one of its three rows.
