# N285: `compute` writes serially to a user's stateless target class

**Found by.** A model tester. A model wrote the fix.

**Symptom.** All 16 writes ran in the client. 0.4.0 ran them on workers.

**Cause.** The fix of N195 and N196: nothing verifies that such a target is shared.

**Fix.** None. The result is right, and those losses were worse. `submit` still writes on workers.

**Tests.** `tests/regressions/dask_adapter/own_store_target_runs_in_client.py`, an expected failure.

## Given up

The narrowest rule that would help sends a target to workers if it has only immutable attributes and assigns nothing, as this test's
`TileWriter` does. That class was run on a worker that has another file system at its directory: the run completed, and the client
had 0 of 16 tiles. Written in the client, it had all 16. The class and the graph are the same as on a shared mount, and `__setitem__`
can write anywhere, so nothing before the run tells the two apart. A trial write caused N196.
