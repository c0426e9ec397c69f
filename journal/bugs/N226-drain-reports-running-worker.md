# N226: `drain` reported a running worker as drained

**Found by.** A model tester, on real processes.

**Symptom.** With an admin's file, it returned at a change of leader.

**Cause.** Any failed probe counted as an exit, and a worker refuses an admin's.

**Fix.** Only a refused TCP connection, or 15 s of absence from the leader, counts.

**Tests.** `drain_reports_running_worker_as_drained.py`.

**Cost.** From a machine that cannot reach the worker, the command takes 15 s longer.
