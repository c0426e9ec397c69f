# N534: a partial write of a Zarr chunk leaves a directory if its machine is lost

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** A `.caravel-*` directory with a copy of the chunk stayed in the array, although the task ran again.

**Cause.** `_swap_file` does not remove the directories of the task's other executions.

**Still open.** No fix was built, for lack of time. `write_atomically` does that.

**Tests.** `tests/regressions/state/killed_partial_zarr_write_leaves_directory.py`, an expected failure.
