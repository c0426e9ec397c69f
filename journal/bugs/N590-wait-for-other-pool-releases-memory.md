# N590: tasks that waited for a run in another pool exceeded their worker's memory limit

**Found by.** A model tester, on real processes. It came with the fixes of K48 and [N500](N500-waiting-task-with-cpus-or-memory.md).

**Symptom.** While the other pool was busy, six tasks that each reserved 3/4 of the limit ran at once on one slot.

**Cause.** A waiting task released its slot and memory although its worker could execute no task of the awaited run.

**Fix.** The report of a wait names the run's pool. For another pool, a task releases nothing unless its worker has queued a task of another, nested run.

**Attempts.** Limiting only N500's rule was not enough: the leader also takes a pool of one busy slot for deadlocked. Releasing nothing for
any other pool made a task hang whose nested run submits a run to the first pool.

**Tests.** `tasks_waiting_for_busy_pool_exceed_memory_limit.py`, `wait_cycle_across_pools_deadlocks.py`.

**Cost.** One flag per task spec. Tasks of several nested runs on one worker still release their memory while they wait for a busy pool.
