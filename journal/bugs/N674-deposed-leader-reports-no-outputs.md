# N674: a deposed leader answered that no further output had committed

- **Found by:** a model tester, as a lead from the code. A unit test confirmed it; it was not reproduced on real processes.
- **Symptom:** Until it stepped down, a leader without a quorum ended a wait for a run's next output with its outdated state.
- **Cause:** `watch_outputs` did not confirm its leadership.
- **Fix:** It does before an answer without outputs. Committed outputs never change, so an answer with some needs no confirmation.
- **Test:** `test_deposed_leader_does_not_answer_that_no_output_has_committed`.
- **Cost:** One round trip to the followers per wait that times out.
