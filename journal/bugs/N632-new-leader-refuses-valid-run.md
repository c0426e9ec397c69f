# N632: a new leader refused runs that only an idle worker could execute

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** For up to 7 s after a leader was paused, `submit` raised `InvalidArgumentError` for `cpus=4`, or `IncompatibleVersionError` for a Python version that a healthy worker had.
- **Cause:** An idle worker notices a silent leader at its next heartbeat, after up to 9 s. The new leader took its list of workers for complete after 2 s.
- **Fix:** In its first 12 s, the leader of a shard that has had workers holds such a submission, and accepts it as soon as a suitable worker connects.
- **Rejected:** Accepting whatever fits a logged capacity. After a restart with smaller workers, a run that is refused today would wait forever.
- **Test:** `silent_leader_loss_refuses_valid_run.py`.
- **Cost:** After an election or a restart, these two refusals come up to 12 s later. Valid runs do not wait.
