# N594: a run kept the stored intermediates that it had reused from a failed run (partly fixed)

**Found by.** A model tester, on real processes. 0.4.0 stored no such outputs.

**Cause.** An imported output was never marked as temporary.

**Fix.** An export says whether the output is temporary, and the reusing run's completion then releases it. The source run's own outputs
stay stored, so that a further run can reuse them.

**Test.** `reusing_run_keeps_intermediates.py`.

**Cost.** `ImportedOutput` has a new last field.

## Still open

Those outputs are not released before the completion, so they can leave no room for the run's own outputs, as in
[N505](bug-N505-stored-intermediates-block-outputs.md). An early release would also have to export whether a task needs the checkpoint (N508).
There was no time to build and test that. `retry_keeps_consumed_intermediates.py --reuse` is an expected failure. It hung in three of four runs.
