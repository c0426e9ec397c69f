# The Dask adapter

Timings are from a loaded 32-core machine and are rough.

## Representation

Pickling each Dask task object repeats shared objects in every task, and hides the calls that are
wrong on a cluster. The adapter flattens nested tasks and fused subgraphs to a list of steps,
resolves aliases, turns data nodes into literals and fuses linear chains.

| Graph | Dask nodes | Tasks | cloudpickle of each node alone | Whole compilation to steps |
|---|---|---|---|---|
| Tree reduction | 4,095 | 4,095 | 737 kB, 83 ms | 458 kB, 237 ms |
| Matrix product | 410 | 373 | 241 kB, 28 ms | 164 kB, 40 ms |
| QR | 914 | 781 | 337 kB, 40 ms | 236 kB, 63 ms |
| SVD | 448 | 422 | 273 kB, 31 ms | 181 kB, 49 ms |
| Temporal composite | 2,473 | 1,301 | 1,260 kB, 136 ms | 659 kB, 220 ms |

The gain of chain fusion alone was not timed. Compilation is about a third of the tree reduction's
0.70 s, so it is the next thing to improve.

## Shuffles

Dask selects its disk shuffle before it calls the scheduler, so the adapter cannot set the option.
A refusal would affect every `merge` and `set_index`, so it substitutes `TaskShuffle` for
`DiskShuffle` in the expression and aliases the old output keys. Graphs that are already
materialized, such as those of bags, are refused.

## Stores

`da.store` into an in-memory target silently writes to a copy.

1. Checking for NumPy arrays misses wrappers and Zarr's `MemoryStore`.
2. Refusing whenever a write changes the target's pickle was a wrong guess: it refused `to_zarr` to
   a directory, because a Zarr array's pickle changes too. Trying real Zarr found this.
3. Chosen: when the pickle changes, read the chunk through the target and through a copy from before
   the write. Shared storage returns equal chunks. This costs two reads for each Zarr chunk.

## Found by the upstream tests

Nested key lists must come back as tuples, as from Dask's local schedulers.

## Conversion cost

The tree reduction was 40% slower than in 0.2.1. Times are in ms, on a 4-core VM with 2 workers of 2 slots. Each is the
median of 7 computes, in three alternating runs. CPU times are the medians of those runs.

| Workload | Version | Total | Compilation | Executors' CPU | Workers' CPU |
|---|---|---|---|---|---|
| Tree reduction | 0.2.1 | 509, 512, 472 | 236, 253, 228 | 180 | 160 |
| | Now | 543, 498, 614 | 167, 162, 174 | 430 | 240 |
| QR | 0.2.1 | 1,263, 1,309, 1,272 | 88, 85, 90 | 2,220 | 360 |
| | Now | 1,349, 1,356, 1,420 | 84, 97, 99 | 2,440 | 630 |

In an earlier, noisier series the tree took 492, 509 and 662 in 0.2.1, 608, 697 and 778 in 0.3.0 (compilation 267 to 287), and
1,053, 681 and 580 with these changes (156 to 188).

The three changes were timed only together. Their targets' shares of the tree's compilation, under a profiler, were:

- 24%: Dask culled a graph of delayed calls, which the conversion does anyway. Other layers are still culled, since they may expand.
- 17%: each task's steps were pickled. Tasks with identical operands now share one pickle, which halves the tree's pickles.
- 8%: `graphlib` sorted the graph, and each fused subgraph. A depth-first search replaces it.

QR's compilation did not improve, and is 7% of its time. The rest of the gap lies in executors and workers. An executor's
profile has no dominant item: loading and running a task's steps take 11 µs of about 100. A cluster's first run still takes
1.5 to 1.7 s against 0.5, most likely because executors import every package that the client has imported.
