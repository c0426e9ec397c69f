# N107: `read_csv` omitted the files that workers had written

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Three days gave 100, 100 and 100 rows instead of 100, 200 and 300.

**Cause.** fsspec invalidates a cached listing only for writes of its own process.

**Fix.** The client invalidates the listings of all cached file systems when it sees a run end, and those of a graph's writers. An
executor does so after each task that is not pure.

**Tests.** `test_listings_include_the_files_that_tasks_wrote`.
`tests/regressions/dask_adapter/stale_listing_after_workers_write_to_s3.py` passes with s3fs 2027.1.0, but CI skips it: aiobotocore
does not accept the pinned botocore.

**Cost.** A listing is repeated after each run, and in each task. Not measured.
