# N147: a failed recomputation ended independent branches

**Found by.** A model tester, on 0.4.0.

**Symptom.** With `finish_branches=True`, the run failed at once, and killed a branch that did not need the lost output.

**Cause.** `fail_task` honored the option only for a task without a committed output.

**Fix.** The restore's failure is recorded, and each uncommitted task that waits for it fails with `InputLost`. They are recorded
as failures, because a replica that loads a snapshot derives `max_concurrency` from that list.

**Tests.** `finish_branches_stops_after_failed_restore.py`, and
`test_failed_restore_fails_only_its_dependents_with_finish_branches`.

**Cost.** `failed_count` includes those readers. It is a transition of version 4.
