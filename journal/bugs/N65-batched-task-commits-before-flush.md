# N65: tasks of a batch committed before their files were flushed

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Successors missed about 200 of 600 rows that their predecessors had written to a cached file.

**Cause.** The flush and the leak check ran only before a batch's last reply. By reading, a leak of one run in a mixed batch was
also attributed to the last task's run.

**Fix.** Both run after every task that is not pure. The first leak ends the batch.

**Tests.** `tests/regressions/executor/batched_task_commits_before_flush.py`.

**Cost.** The check that a batch made once now follows each task that is not pure. It took 45 µs on a busy machine with a
descriptor listing; without extra descriptors it is three system calls. The throughput of short tasks was not measured.
