# N633: nine short pauses of workers failed a long task's run

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** The owner of one long task was paused for 2 s nine times. The run failed with `WorkerLost`, although every worker had reconnected.
- **Cause:** A worker stopped counting as killed by the task only once it had logged a command. One that is busy with its superseded execution logs none.
- **Fix:** The release of a worker names those earlier owners of its tasks that are connected to the leader, and they no longer count.
- **Test:** `test_worker_that_has_reconnected_does_not_count_as_killed_by_its_task`. The tester's script, which needs 12 workers, passes too.
- **Cost:** `ReleaseWorker` has a new last field, and the leader passes over the worker's tasks once more per release. Not measured.
