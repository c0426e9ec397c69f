# N712: after a silent leader loss, one worker spent all retries while an idle one was away

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** A run failed with `ModuleNotFoundError` within 4 s, although a healthy idle worker had the package.
- **Cause:** That of [N632](N632-new-leader-refuses-valid-run.md). The new leader released the idle worker after 2 s, and then awaited nobody.
- **Fix:** In its first 10 s it also awaits the workers that its predecessor had recorded. It does not if none of them is connected, as after a restart of all nodes.
- **Test:** `test_retry_waits_for_an_idle_worker_that_a_new_leader_has_released`. The tester's script passes too.
- **Cost:** If a worker was lost together with the leader, a retry on the same worker waits for up to 10 s instead of 2 s.
- **Limit:** The log records no worker that has never owned a task, so no retry waits for one ([N716](N716-retry-ignores-unused-worker.md)).
