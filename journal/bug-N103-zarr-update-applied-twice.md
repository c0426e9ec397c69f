# N103: an in-place update was applied twice after a worker's crash

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `(open_zarr(path) + 1).to_zarr(path, mode="r+")` left some chunks at 2.

**Cause.** The read and the write of a chunk were one task, whose repeat read its own write.

**Fix.** `graph/dask_updates.py` collects what the graph's writers write, and searches the operands of all other calls for those
arrays and paths. Each such read becomes a task of its own with `checkpoint=True`. That covers CSV and Parquet files too.

**Rejected.** Checkpointing the input of the write would still let a shared ancestor, such as a mean, be recomputed from new data.

**Tests.** `tests/regressions/connectors/zarr_update_applied_twice_after_worker_loss.py` and
`tests/integration/test_dask_storage.py`.

**Cost.** The data that is updated in place passes through the store once. A graph with a writer is converted twice. Not measured.

**What remains.** A function that computes the written path at run time is not recognized as a reader.
