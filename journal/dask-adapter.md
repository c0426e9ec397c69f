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
