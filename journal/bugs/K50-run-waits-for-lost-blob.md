# K50: a run waited forever for a blob that no replica had

**Found by.** It was known before 0.5.0, and a model tester reproduced it.

**Symptom.** The run stayed `running`, without a stall reason.

**Cause.** Workers retried reads without a limit.

**Fix.** After a failed attempt, of at least 30 s, during which the shard has answered every heartbeat, the worker asks each
replica. If all say that they lack the blob, the task fails with `BlobLost`. That covers code, literals, stored outputs and a
false claim of an upload. A run still waits for a pool's first worker, as documented.

**Tests.** The case K50 of `run_never_ends.py`, and `test_blob_faults.py`.

**Cost.** An operator who restores the blob later must retry the run.
