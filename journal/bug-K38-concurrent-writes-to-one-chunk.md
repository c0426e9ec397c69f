# K38: concurrent `compute` calls overwrote each other's part of a Zarr chunk

**Found by.** A model, by reading. A model tester reproduced it. A model wrote the fix.

**Symptom.** Two or three of eight arrays lost a write. Separately, annotations of dataframes and of collections inside `delayed`
have no effect.

**Cause.** Only the writes of one graph were compared. Dask itself discards those annotations before any scheduler sees the graph.

**Fix.** The client does each write of a part of a chunk, under one lock of its process.

**Rejected.** Refusing such writes would break `to_zarr(append_dim=...)`. A file lock would let a paused worker block all writers,
and object storage has none.

**Tests.** The `zarr` case of `tests/regressions/known/dask_annotations_and_chunks_are_lost.py`, and
`tests/integration/test_dask_storage.py`.

**Cost.** Those chunks pass through the store and the client.

**What remains.** Two client processes, or two runs from `submit`, can still lose a write, as two processes with Dask's
synchronous scheduler can. The `annotations` case is open: it needs a patch of Dask's expression classes, which was not tried.
