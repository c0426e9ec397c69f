# N184: a worker that reached only the leader kept its task forever

**Found by.** A model tester, on 0.4.0.

**Symptom.** It could not upload to a majority, and its heartbeats continued, so the task never moved.

**Cause.** Uploads were retried without a limit, as an outage of the store requires.

**Fix.** After a failed attempt during which the shard has answered every heartbeat, the worker pings the replicas. Without a
majority it reports a worker fault, and the task runs elsewhere. It does so once per task, so the only worker still waits instead
of failing the run.

**Tests.** `worker_reaches_only_leader_keeps_task.py`, and `test_blob_faults.py`.

**Cost.** The function executes again, about 35 s later.
