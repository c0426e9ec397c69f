# K76: a run of 250,000 tasks blocks its shard's leader (open)

**Found by.** A model, with `benchmarks/largest_runs.py`, before 0.5.0.

**Symptom.** The shard's other runs wait for 0.4 to 3.4 s ([largest-runs.md](largest-runs.md)). Nothing is lost, and no election follows.

**Cause.** One log entry adds the whole run, and one archives it. Later entries wait behind each.

**Why it is open.** No fix was tried. Applying such an entry in slices would not help the commits behind it, so a run would have to be
added and archived by many entries, with a state in which it is half added. That is work on latency, which this release leaves out.

**Test.** `test_work_of_one_entry_does_not_grow_with_the_run` in `tests/unit/test_large_entries.py` is an expected failure.
