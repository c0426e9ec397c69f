# N659: without a connected worker, the replicas' Python version decided

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** After workers and clients had changed their Python version, `submit` raised `IncompatibleVersionError` while the workers restarted, and after some elections.
- **Cause:** A leader without workers compared the client's version with its own.
- **Fix:** It does so only on a shard that has never had a worker. Otherwise it saves the run, which waits with a stall reason.
  A new leader first [waits for the workers](N632-new-leader-refuses-valid-run.md).
- **Test:** `tests/unit/test_submission_worker_checks.py`. The tester's script, which needs a second Python version, passes too.
- **Cost:** While no worker is connected, the run of a client with a wrong version waits instead of being refused.
