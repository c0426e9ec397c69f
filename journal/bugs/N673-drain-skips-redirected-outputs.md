# N673: a drain skipped the outputs that the shard had redirected to a reader

- **Found by:** a model tester, as a lead from the code. A unit test confirmed it; it was not reproduced on real processes.
- **Symptom:** A worker that was released, returned and was then drained exited with outputs of which no other worker need have a copy.
- **Cause:** At the release a reader had become their holder of record, and a drain listed only the outputs of which the worker is that holder.
- **Fix:** It also lists those of which the worker is the `lost_holder`.
- **Test:** `test_drain_hands_over_an_output_that_was_redirected_to_a_reader`.
- **Cost:** A draining worker's heartbeat passes over the run's fault counts. Not measured.
