# N131: one worker's hung disk blocked a run without end

**Found by.** A model tester, on 0.4.0.

**Symptom.** Tasks stayed on a worker whose spill disk did not answer, while other workers were idle.

**Cause.** Disk operations had no timeout, and the worker's heartbeats continued.

**Fix.** An operation has 20 s, plus its bytes at 4 MiB/s. While one is overdue, all fail: tasks move as after a full disk,
readers are told that the object is missing, and the worker reports itself unhealthy. Copies into the arena have threads of their
own.

While an executor uses a spill file, its worker writes a probe file every 5 s. If that hangs, the task is reported as a fault of the
worker at once. The executor is killed, but keeps its memory until it exits, since a blocked system call can still write there.

**Tests.** `hung_worker_disk_blocks_run_forever.py`, `test_disk_threads.py`, and `test_task_with_a_spill_file_leaves_a_hung_disk`,
whose hang is simulated. The probe is not synced, because a busy disk could then fail it. So a disk that accepts writes into its cache
and blocks only reads is noticed late.

**Cost.** A disk below that rate fails its tasks' attempts. One timer per second while an operation is pending.
