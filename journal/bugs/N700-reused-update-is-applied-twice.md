# N700: `reuse=` of a failed Dask update in place applied it twice

**Found by.** A model tester. 0.4.0 has it too. The separate tasks of N103 hid it until the fix of N415 fused them again.

**Symptom.** The partitions that the failed run had written were read and updated again. `retry` was right.

**Cause.** A fused task has its directory's random marker as an argument, so it is never reused. Its checkpoint is a returned graph, which
only `retry` keeps.

**Fix.** A Dask graph that writes local files is refused with `reuse=` of a run that has such a checkpoint and has not completed. The
message names `retry`.

**Rejected.** Ignoring the marker would also skip writes whose files have changed since. Separate tasks would bring back N401 and N408.

**Tests.** `tests/regressions/dask_adapter/reused_update_is_applied_twice.py`.

**Cost.** Such a run cannot continue with edited code, even if its update is idempotent. As in 0.4.0, a function that is fused with its
write to a file is not reused.
