# N534: a partial write of a Zarr chunk leaves a directory if its machine is lost

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** A `.caravel-*` directory with a copy of the chunk stayed in the array, although the task ran again.

**Cause.** `_swap_file` does not remove the directories of the task's other executions.

**Fix.** It removes them after the store has confirmed this execution, as `write_atomically` does.

**Tests.** `tests/regressions/dask_adapter/killed_partial_zarr_write_leaves_directory.py`.

**Cost.** One more listing of a directory for each partial chunk. Not measured.
