# N701: a Dask update was applied twice to a file that its own run had created

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A function appended rows to its table, or started one if there was no file. After a worker's crash, the repeat read its own
write, and the file had the rows twice.

**Cause.** The first execution only tested for the file, so nothing was checkpointed. Only files that exist at the submission are monitored.

**Tests.** `tests/regressions/dask_adapter/first_upsert_is_applied_twice.py`, an expected failure. It passed once on a saturated machine, so its mark is not strict.
The probable cause is that the blocked table was stored whole, and so not computed again; that was not traced.

## Given up

Two attempts were built. Monitoring new files too did not help, since `os.path.exists` raises no audit event. The second also wrapped
`os.stat`, and the script passed. But the same program with `os.listdir` still doubled its rows. And a function that tests for its output
and returns unpicklable cells, whose first run is right today, failed with `SerializationError`.
