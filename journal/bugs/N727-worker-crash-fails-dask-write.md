# N727: a worker's crash fails a Dask write of a nondeterministic chunk

- **Found by:** a model tester. It is a regression of the fixes of N103 and N704; 0.4.0 completes the run.
- **Symptom:** A partition with a timestamp was lost during its write, and the run failed with `DigestMismatch`.
- **Cause:** A write that is separated from the user's function makes the chunk an output, which must be recomputed with equal bytes (K41).
- **Fix:** A Parquet write to a new or empty directory is fused again. Its cost is that N408 is open for Parquet.
- **Test:** `tests/regressions/dask_adapter/worker_crash_fails_parquet_write.py`. The cases `existing` and `zarr` are expected failures.

## Still open

Writes to Zarr and over existing Parquet files are still separate. Fusing the latter destroyed a file after an executor's crash (N704), which is worse. A
checkpoint for each such chunk would avoid both, but stores the whole dataset until the run completes. It was not built.
