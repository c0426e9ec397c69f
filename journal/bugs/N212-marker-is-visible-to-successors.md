# N212: a task after a Dask writer saw the marker file

**Found by.** A model tester. A model wrote the fix.

**Symptom.** It counted 3 files instead of 2, and the marker stayed in the directory that it renamed.

**Cause.** Markers were removed after all outputs, and so after the writers' descendants.

**Fix.** If a task with a user's function follows a write, `graph/dask_barriers.py` puts the removal between them, and checkpoints
the writes.

**Tests.** `tests/regressions/dask_adapter/dask_marker_is_visible_to_successors.py`.

**Cost.** Such a task waits for all writes to its directory, and each write gets a small successor.

**What remains.** A task between two writes to one directory still sees the marker.
