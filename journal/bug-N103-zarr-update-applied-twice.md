# N103: an in-place update was applied twice after a worker's crash

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `(open_zarr(path) + 1).to_zarr(path, mode="r+")` left some chunks at 2.

**Cause.** The read and the write of a chunk were one task, whose repeat read its own write.

**Fix.** `graph/dask_updates.py` collects what the graph's writers write, and searches the operands of all other calls for those
arrays and paths. Each such read becomes a task of its own with `checkpoint=True`. That covers CSV and Parquet files too.

A function can also compute its path. So in a graph that writes a Zarr array or existing local files, a task with the user's code,
or with a value from it, is monitored (`graph/dask_read_monitor.py`): a wrapper sees Zarr's reads from
any store, and an audit hook Python's `open`. If it has read written data, its worker stores its output durably before the commit.
A task that is fused with its write [returns that write as a graph](bug-N415-separated-write-exceeds-task-limit.md) instead.

**Rejected.** Checkpointing the input of the write would still let a shared ancestor, such as a mean, be recomputed from new data.

**Tests.** `tests/regressions/connectors/zarr_update_applied_twice_after_worker_loss.py`, the `N103` case of
`known/partly_fixed_recovery_differs.py`, and `tests/integration/test_dask_storage.py`.

**Cost.** The data that is updated in place passes through the store once. A graph with a writer is converted twice. Each array chunk from
the user's code is one more task, and must be picklable: `map_blocks` and `to_zarr` of 256 MB took 1.0 to 1.5 s, against 1.0 s.

## Still open

A computed path that is read by native code or a child process, or that names a remote file outside Zarr, is not noticed. Such a read
passes through no Python call that a task can observe, and no attempt was built. inotify on the worker could notice reads of local files: it does not name the reader, but a false
positive costs only a checkpoint. Another rule is to checkpoint all that the user's code gives to an existing target. Then each ordinary repeat of a pipeline needs room for its whole
output in the store, and fails without it. `test_read_in_native_code_is_checkpointed` is the expected failure.
