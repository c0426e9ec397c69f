# N594: a run kept the stored intermediates that it had reused from a failed run

**Found by.** A model tester, on real processes. 0.4.0 stored no such outputs.

**Cause.** An imported output was never marked as temporary.

**Fix.** An export says whether the output is temporary, and the reusing run's completion then releases it. The source run's own outputs
stay stored, so that a further run can reuse them.

Those outputs could still leave no room for the run's own, as in [N505](N505-stored-intermediates-block-outputs.md). An export therefore also says whether
a filling store may release the output early, which it may not if a task needs the checkpoint (N508). Nor may it if the reusing run could not restore the output: the result of
a returned graph, what derives from such a result that is not stored, and another user's random output.
The outputs that returned graphs reuse are temporary too, and a release drops their references in the run's table of candidates.

**Tests.** `reusing_run_keeps_intermediates.py`, `retry_keeps_consumed_intermediates.py --reuse`, `tests/unit/test_imported_intermediates.py`.

**Cost.** `ImportedOutput` has two new last fields. Each release passes over the table of candidates. An early release frees no space while the source run exists.
A candidate that no returned graph has matched keeps its space until the completion.
