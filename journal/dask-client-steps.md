# Process-local Dask steps run in the client

0.2.1 refused `to_netcdf`, `rio.to_raster(lock=True)` and Satpy's writer. Each library creates its file before it calls
the scheduler, so the refusal came after the previous file was gone. Only the chosen option below was built.

| Option | Reason |
|---|---|
| A cluster-wide lock, as in Dask distributed | A worker that dies or pauses inside an HDF5 write corrupts the file, and no lock can fence it. It does nothing for a NumPy target. |
| One task writes the whole file | It holds all chunks at once, and the client has the file open. |
| The client writes | Chosen. The lock made the writes serial anyway. The cost is that each chunk is a durable output. |

## Splitting the graph

Dask fuses a store with the computation before it, so moving whole Dask tasks would compute everything in the client.
`GraphEditor` gives the calls of such a task their own keys, and fuses the cluster's part again afterwards, because the
adapter's own fusion covers chains but not a diamond such as `(a - b) / (a + b)`. The tests assert that the computing
functions never run in the client. That found a wrong guess: subgraphs are not the only nesting. `delayed`, and so
`to_netcdf(compute=False)`, wraps every task in an identity call.

Three checks find the steps, the cheapest first. Known functions and types are recognized during the usual conversion.
If the graph then fails to pickle, each operand is pickled alone. A target of an unknown class with `lock=False` goes
to workers; if the read-back check (dask-adapter.md) shows that it is in memory, the computation is repeated with the
stores in the client. Sending every unknown target to the client would have serialized writes that 0.2.1 ran in parallel.

## Streaming

`iter_completed` yields in commit order. Appends need a fixed order, so the client would have to hold every early
partition. `OrderedOutputs` uses the same watch, keeps only references, and downloads in the order of first use, two
batches ahead. Writing 2 GB to netCDF while two workers and a store leader were killed grew the client by 99 and
136 MiB in two runs, and the file was right. If the run is retried after a digest mismatch, all chunks are written
again: a first version raised an error there, which would have let a killed worker cost a result.

Finding the steps costs time per chunk: on a loaded machine, storing 1,000, 4,000 and 16,000 chunks of 800 bytes took
1.2, 5.1 and 23 s. A profile showed a quarter of it in Dask's `order` of the whole graph, which now sorts only the
client's steps; that change was not timed alone.

## Timings

`python -m benchmarks.dask_outputs --workers 4 --slots 4 --sizes 512 512 512 8192 --repeats 1` on an idle 32-core
machine. Seconds, the median and range of three runs; every result was checked. It was not run on 0.2.1, whose benchmark
package it does not fit.

| Operation | 1 MB | 268 MB |
|---|---|---|
| `compute` | 0.043 | 1.18 (1.18 to 1.48) |
| `submit` and `result` | 0.050 | 1.86 (1.53 to 2.93) |
| `persist` | 0.040 | 1.11 (1.09 to 1.11) |
| Sum of the persisted array | 0.036 | 0.24 (0.22 to 0.26) |
| `da.store` into NumPy | 0.054 | 1.30 (1.27 to 1.32) |
| `to_netcdf` | 0.050 | 1.23 (1.18 to 1.45) |
| `rio.to_raster` | 0.058 | 1.25 (1.08 to 1.46) |
| `compute`, then `to_netcdf` | 0.050 | 1.49 (1.34 to 1.53) |
| `to_netcdf` on Dask's threads | 0.022 | 1.14 (0.93 to 1.66) |

A first trial showed plain `compute` slower than writing a file (2.9 against 1.8 s, loaded machine): one worker
concatenated the result, and then saved it as one blob. The client now concatenates large results as a client step.
`submit` still takes the old path, so those two rows show that change alone.

`benchmarks.dask_workloads --workers 4 --slots 4 --repeats 1`, in the same alternating runs, compares the whole release:

| Workload | 0.2.1 | `27c504b` |
|---|---|---|
| Tree reduction | 0.37 (0.35 to 0.54) | 0.53 (0.49 to 0.59) |
| Tree reduction, as a cluster's first run | 0.37 (0.36 to 0.37) | 1.60 (1.39 to 1.64) |
| QR | 0.44 (0.44 to 0.48) | 0.66 (0.60 to 0.80) |
| Temporal composite | 0.95 (0.92 to 1.18) | 0.87 (0.87 to 1.38) |

Compilation explains little of the slowdown: its CPU time rose from 212 to 232 ms for the tree and from 91 to 98 ms for
QR (the least of four, loaded machine). The rest was not located. A cluster's first run includes its imports.

## Shuffles, generators and warnings

- A materialized disk shuffle keeps Dask's own partition and collect functions, with a buffer in memory for `partd`.
  A direct exchange needs n² tasks, so it is staged with at most 16 branches. This also covers a shuffled dataframe
  that becomes an array or a CSV file.
- A generator at the end of a task becomes a list iterator and not a list, so that `next` still works.
- Warnings are lines of the task's log, once per executor and run. The store copies the distinct ones into the result,
  so `compute` makes no further request. In the output they would have made its digest depend on the executor's history.

## Faults of Dask 2027.1.0 that any scheduler shows

- `dask.compute(array, delayed, array)` returns its results grouped by optimizer, not in argument order. The keys reach
  `Client.get` already permuted. `submit` and `persist` group their collections first, and so are right.
- `da.store` of one source to two targets with equal content writes only the first.
- `to_zarr` into a `ZipStore` opened with `mode="w"` gives a corrupt archive.
