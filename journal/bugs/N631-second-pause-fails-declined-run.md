# N631: the second absence of the only suitable worker failed a run at once

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** One of two workers lacked a package. The other was paused for 3 s twice, 11 s apart, and the second pause failed the run with the first worker's error.
- **Cause:** The 10 s that a declined task waits for a worker counted from the run's first wait.
- **Fix:** They count per task, and start again when the task returns without a further decline, since a worker has then had it.
- **Rejected:** Starting again at each offer. A worker that restarts in a loop and declines each time would postpone the failure forever.
- **Tests:** `second_worker_pause_fails_declined_run.py`, `test_decline_timeout_restarts_after_a_worker_has_taken_the_task`.
- **Cost:** The leader keeps a time and a count per task that has waited, until its run ends.
