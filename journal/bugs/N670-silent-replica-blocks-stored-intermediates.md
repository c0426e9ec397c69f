# N670: a silent replica's last disk measurement kept intermediates from being stored

- **Found by:** a model tester, as a lead from the code. A model reproduced it on real processes.
- **Symptom:** After a nearly full replica had gone silent, the shard stored no intermediate of an unverified type until its next election. A lost worker could then fail a run, as in N133.
- **Cause:** The upload allowances follow the fullest replica, and the leader kept a silent replica's measurement forever.
- **Fix:** The allowances ignore a measurement that is older than 10 s. The rules that hold back commits still use it.
- **A wrong first test:** It paused only the replica's process, whose blob process went on answering.
- **Tests:** `dead_replica_blocks_stored_intermediates.py`, `test_measurement_of_a_silent_replica_expires`.
- **Cost:** A full replica that returns stays `unverified` until it has space for those outputs, or their runs have completed.
