# N106: `to_parquet` into a ZIP file system kept one partition

**Found by.** A model tester. A model wrote the fix.

**Symptom.** The archive had 1 of 4 files.

**Cause.** Each task unpickled the file system, which truncated the archive. Unsafe storage was a deny list.

**Fix.** The allow list of N104 moves the writes to the client. A writable ZIP file system also refuses to be pickled.

**Tests.** `tests/regressions/dask_adapter/parquet_in_zip_archive_loses_partitions.py` and `tests/integration/test_dask_storage.py`.

**Cost.** As for N104.
