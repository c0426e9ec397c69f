# N415: A Dask write of a user's function reaches the limit on tasks with half the chunks

## Found by

A model tester's lead, which a model developer reproduced with a lowered limit. It is a regression of the fix of N103; 0.4.0 doesn't
have it.

## How it showed

With a limit of 30 tasks, `map_blocks(function).to_zarr(path)` of 20 chunks raised `GraphTooLargeError` for 42 tasks. 0.4.0 wrote them.
With the real limit, that affects such a write of about 125,000 to 250,000 chunks. Nothing runs, and no chunk is written.

## Cause

The user's function and the write of its chunk are two tasks, so that the chunk can be checkpointed if the function has read the target.

## Still open

No fix was built. Fusing them again above the limit would silently bring back N103 for the longest runs, which are the likeliest to lose
a worker. A fix needs a checkpoint inside a task, or a higher limit in the store. The changelog has the upgrade step.

One design is untried. The function and its write stay one task, which returns the write as a graph if it has read the target. A
returned graph is durable, so it is such a checkpoint. That would also address N401 and N408.

## Test

`tests/regressions/state/separated_write_exceeds_task_limit.py`, an expected failure.
