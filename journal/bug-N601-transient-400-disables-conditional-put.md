# N601: one status 400 turns off the conditional PUT of Zarr chunks

- **Found by:** a model tester. It comes from the fix of K38. In this scenario, 0.4.0 retries the task and keeps both writes.
- **Symptom:** A stalled upload gets S3's `400 RequestTimeout`. The writer then puts its stale chunk without a condition, and erases another run's completed write.
- **Cause:** `ConditionalStore` takes each status 400 as a server without conditional PUTs.
- **Test:** `tests/regressions/state/transient_400_disables_conditional_put.py`, an expected failure.

## Still open

No fix was tried. The tester suggests a plain PUT only after the error codes that name an unsupported request, and after a new read.
