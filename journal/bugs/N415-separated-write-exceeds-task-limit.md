# N415: A Dask write of a user's function reaches the limit on tasks with half the chunks

## Found by

A model tester's lead, which a model developer reproduced with a lowered limit. It is a regression of the fix of N103; 0.4.0 doesn't
have it.

## How it showed

With a limit of 30 tasks, `map_blocks(function).to_zarr(path)` of 20 chunks raised `GraphTooLargeError` for 42 tasks. 0.4.0 wrote them.
With the real limit, that affects such a write of about 125,000 to 250,000 chunks. Nothing runs, and no chunk is written.

## Cause

The user's function and the write of its chunk are two tasks, so that the chunk can be checkpointed if the function has read the target.

## Fix

The function and its write stay one task. If the task has read the target when it reaches the write, it returns the remaining steps as a
graph (`graph/dask_runtime.py`). A returned graph is durable before it starts, and its parent never executes again, so it is a
checkpoint inside the task. A lazy partition is read to its end before it is returned. This also fixes N401 and N408.

Writes to single files always work so. Writes of array chunks, and [of Parquet](N704-executor-crash-destroys-updated-parquet-file.md), are fused only if the graph would otherwise be too large, since a returned graph
sends the target from a worker, and separate tasks have had far more testing.

Returned graphs count toward the run's limits, and a run that reached one would leave an update half applied. The first version put each
partition of up to 32 KiB into the plan, whose limit of 30 MiB would allow about 1,000 of those. So the argument is padded beyond the size
of inline blobs, and a write adds 94 bytes (measured). If the run has no room for one more task per write, a task that has read the target
raises `GraphTooLargeError` before its write.

## Test

`tests/regressions/dask_adapter/separated_write_exceeds_task_limit.py` and `tests/integration/test_dask_fused_writes.py`. They lower the limit;
no run of 250,000 tasks was tried.

## Cost

A graph that is too large with separate writes is converted once more. An update through a computed path takes two tasks and at least
32 KiB of the store per partition, so it is still limited to about 125,000. Such an update of 300 small CSV files took 13 s on a busy
machine; the earlier time was not measured.
