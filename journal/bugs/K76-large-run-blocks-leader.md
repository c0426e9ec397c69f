# K76: a run of 250,000 tasks blocks its shard's leader

**Found by.** A model, with `benchmarks/largest_runs.py`, before 0.5.0.

**Symptom.** The shard's other runs wait for 0.4 to 3.4 s ([largest-runs.md](../largest-runs.md)). Nothing is lost, and no election follows.

**Cause.** One log entry adds the whole run, and one archives it. Later entries wait behind each.

**Fix.** Staged submissions, deferred tasks, and work in slices: [large-runs.md](../large-runs.md). N820 has what remains.

**Test.** `test_entries_that_add_and_end_a_run_do_not_grow_with_it` in `tests/unit/test_large_runs.py`.

## An earlier attempt

A build constructed the run's record, graph and root assignments in a thread before the proposal, so that the leader's entry only inserted them. With 250,000
independent tasks, the longest status request took 1.63, 1.26 and 0.94 s, against 1.15, 1.26 and 1.20 s in alternating runs without it, at a load average of 50 to 80.
The first offer, the hints and the archive are also linear in the run, and the thread shares the GIL.
