# N202: four workers with a failed disk failed a run

**Found by.** A model tester, on 0.4.0.

**Symptom.** The run failed although a healthy worker was idle.

**Cause.** A worker's fault counted toward the task's 4 crashes.

**Fix.** The first fault on each of up to 32 workers is always retried, and the retry delay stops doubling for those. A repeat on
a worker that has failed the task counts as before.

**Tests.** `four_failed_disks_fail_run.py`, and `test_task_tries_every_worker_with_a_fault_and_fails_at_a_repeat`.

**Cost.** A task that fails alike on every machine runs up to 33 times instead of 4. The limit is a new field of `ApplyRules`.
