# N524: A cached loader's result lacked what the loader had stored in it

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** A loader filled a global instance and returned it. From the second task on, the result was an unfilled instance.

**Cause.** The result was replaced with the next load's copy of the global, although the loader was not repeated. It had added a log handler (N442), or its
change was inside a `cached_property` (N440).

**Fix.** A loader that has made changes and cannot be repeated keeps its results. A new mutable value of a cached property counts as a change if the result holds its owner.

**Tests.** `tests/regressions/executor/cached_loader_returns_unconfigured_global.py`.

**Cost.** A kept result is not the running task's global, as in 0.4.0. A loader that fills a mutable cached property of a global and returns that global
runs for each task. Not measured.
