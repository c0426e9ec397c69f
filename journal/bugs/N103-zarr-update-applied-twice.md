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

## Reads outside Python

Native code and child processes raise no audit event. A first attempt counted every task as a reader whenever its graph overwrites local files. But each ordinary
repeat of a pipeline then stored its whole output, and `unpicklable_chunk_is_not_written.py csv`, which is right in 0.4.0, failed with `SerializationError` (N401).

Now a monitored task watches the directories of those files with inotify. A read of one of the files counts, and so does a memory map that is still open.
The kernel does not name the reader, so another process's read causes a needless checkpoint. So does a failure to watch, or an overflow of the queue.

Each task creates its own instance, since an account has 128 by default, and idle executors must not take those of the replicas. Closing one waits for the kernel, between 0.2 and 20 ms.
Overwriting 100 small CSV files after `map_partitions` on two slots took a median of 1.12 s instead of 0.78 s, in nine alternating runs each. That is 7 ms per task. A write of new files pays nothing.

A local Zarr array is watched in the same way, in those directories that hold a chunk at the submission. So a write to a new array pays nothing. `map_blocks` over 100 existing chunks on two slots
took 0.81 to 0.88 s instead of 0.54 to 0.63 s, and into a new array 0.56 to 0.62 s against 0.48 to 0.65 s (three alternating runs on a loaded machine, each the median of three writes).

## Given up

- **A Zarr array of over 256 directories that another library or a child process reads.** Each task would add a watch for each, and all executors share the account's limit. Checkpointing instead would store every append to a large array twice.
  Watching only its metadata misses a reader with consolidated metadata or an open handle. The case `LARGE` of `test_zarr_read_outside_python_is_checkpointed_if_it_is_written` is the expected failure.
- **A remote file.** GDAL's and Arrow's requests are encrypted and pass through no Python call. Checkpointing every partition that is written to a bucket would double the traffic of the commonest write.

Passing the path as an argument protects both.
