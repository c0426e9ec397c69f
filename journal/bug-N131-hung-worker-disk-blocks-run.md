# N131: one worker's hung disk blocked a run without end

**Found by.** A model tester, on 0.4.0.

**Symptom.** Tasks stayed on a worker whose spill disk did not answer, while other workers were idle.

**Cause.** Disk operations had no timeout, and the worker's heartbeats continued.

**Fix.** An operation has 20 s, plus its bytes at 4 MiB/s. While one is overdue, all fail: tasks move as after a full disk,
readers are told that the object is missing, and the worker reports itself unhealthy. Copies into the arena have threads of their
own.

**Remaining.** An executor that already reads or writes a spill file when the disk hangs is not interrupted, unless its task has a
`timeout` and has not returned.

**Tests.** `hung_worker_disk_blocks_run_forever.py`, and `test_disk_threads.py`.

**Cost.** A disk below that rate fails its tasks' attempts. One timer per second while an operation is pending.
