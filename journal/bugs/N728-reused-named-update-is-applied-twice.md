# N728: `reuse=` repeats a failed update in place that Dask's reader has read

- **Found by:** a model tester. It is a form of N700 that remains; 0.4.0 has it too.
- **Symptom:** `read_csv(...).map_partitions(...).to_csv(...)` over the same files, with `reuse=failed_run`, updates the finished partitions again. `retry` is right.
- **Cause:** `refuse_partial_update` recognizes only an update that the read monitor has found. A named read is not reused, since its file has changed.
- **Test:** `tests/regressions/dask_adapter/reused_named_update_is_applied_twice.py`, an expected failure.

## Still open

No fix was built, for lack of time. The reuse plan could be refused if it omits a checkpointed read that the failed run had finished.
