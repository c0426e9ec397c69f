# N728: `reuse=` repeats a failed update in place that Dask's reader has read

- **Found by:** a model tester. It is a form of N700 that remains; 0.4.0 has it too.
- **Symptom:** `read_csv(...).map_partitions(...).to_csv(...)` over the same files, with `reuse=failed_run`, updates the finished partitions again. `retry` is right.
- **Cause:** `refuse_partial_update` recognizes only an update that the read monitor has found. A named read is not reused, since its file has changed.
- **Test:** `tests/regressions/dask_adapter/reused_named_update_is_applied_twice.py`.

## Fix

If the new graph has a read of data that it writes, and the reused run has not completed, `submit` requires that every finished checkpoint of that run is
reused. The leader then refuses the run if a package change would make it drop those outputs. A Zarr update, whose reads are reused, still continues.

Cost: the rule cannot tell a saved read from another checkpoint, so it also refuses a run in which only such another one has changed.
