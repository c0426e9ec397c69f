# N103: an in-place update was applied twice after a worker's crash

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `(open_zarr(path) + 1).to_zarr(path, mode="r+")` left some chunks at 2.

**Cause.** The read and the write of a chunk were one task, whose repeat read its own write.

**Fix.** `graph/dask_updates.py` collects what the graph's writers write, and searches the operands of all other calls for those
arrays and paths. Each such read becomes a task of its own with `checkpoint=True`. That covers CSV and Parquet files too.

A function can also compute its path. So in a graph that writes a Zarr array or existing local files, a task with the user's code,
or with a value from it, is monitored (`graph/dask_read_monitor.py`): a wrapper sees Zarr's reads from
any store, and an audit hook Python's `open`. If it has read written data, its worker stores its output durably before the commit.
A task that is fused with its write [returns that write as a graph](N415-separated-write-exceeds-task-limit.md) instead.

**Rejected.** Checkpointing the input of the write would still let a shared ancestor, such as a mean, be recomputed from new data.

**Tests.** `tests/regressions/dask_adapter/zarr_update_applied_twice_after_worker_loss.py`, the `N103` case of
`worker/partly_fixed_recovery_differs.py`, and `tests/integration/test_dask_storage.py`.

**Cost.** The data that is updated in place passes through the store once. A graph with a writer is converted twice. Each array chunk from
the user's code is one more task, and must be picklable: `map_blocks` and `to_zarr` of 256 MB took 1.0 to 1.5 s, against 1.0 s.

## Given up

A computed path that is read by native code or a child process, or that names a remote file outside Zarr, is not noticed. Such a read
passes through no Python call that a task can observe. `test_read_in_native_code_is_checkpointed` is the expected failure.

One attempt was built: a task counted as a reader whenever its graph overwrites local files. That test then passed. But each ordinary
repeat of a pipeline stored its whole output (the `csv-False` case of `test_read_of_a_computed_path_is_checkpointed_if_it_is_written`),
and `unpicklable_chunk_is_not_written.py csv`, which is right in 0.4.0, failed with `SerializationError` (N401).

inotify on the worker was not tried. It would cover only local files, and needs a watch for each directory.
