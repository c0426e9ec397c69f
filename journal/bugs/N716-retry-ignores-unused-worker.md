# N716: after a silent leader loss, no retry waits for a worker that has never had a task (open)

- **Found by:** a model tester, on real processes. 0.4.0 has it too.
- **Symptom:** As in [N712](N712-new-leader-spends-retries.md): one worker spends all retries within seconds, although an idle worker has the missing package.
- **Cause:** The new leader knows only the workers that have logged a command.
- **Test:** `test_retry_waits_for_a_worker_that_has_never_had_a_task`, an expected failure.

## Still open

There was no time to build and test a fix. The log would have to record registrations, or every new leader would have to delay retries for 10 s. `retry` completes such a run.
