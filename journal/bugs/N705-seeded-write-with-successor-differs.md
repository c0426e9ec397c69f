# N705: seeds differed once the files existed, if a call followed each write

**Found by.** A model tester. It is the remainder of N408; 0.4.0 doesn't have it.

**Symptom.** With `delayed(str)(path)` after each write, a seeded script wrote other numbers in its second run.

**Cause.** A chain ended after a monitored write, which changed the positions of the tasks.

**Fix.** A chain continues after its write, and stays monitored.

**Tests.** `tests/regressions/dask_adapter/seeded_write_with_successor_differs.py`.

**Cost.** None is known.
