# N114: unnamed runs kept 240 MB

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Five calls with `checkpoint=True` stayed in the store, against a limit of 64 MiB.

**Cause.** The client counted only literals and final outputs.

**Fix.** It also counts every stored output in the run's task list.

**Tests.** `tests/regressions/dask_adapter/checkpointed_get_runs_exceed_retention.py`.

**Cost.** One listing of the tasks after each unnamed `compute`. Not measured.
