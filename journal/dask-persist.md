# Persisted and submitted Dask collections

In 0.2.1 `persist()` downloaded every partition, and each later run uploaded them again. Timings are in
dask-client-steps.md.

## Where partitions live

Worker memory would make `persist` faster, but outputs there belong to an active run and are recomputed after a loss.
That could change a random partition between two computations. Run outputs are durable, and `get_output` already imports
them without a copy, so a partition is an output of a completed run. The other option was not built.

A partition is a Dask task whose function the adapter replaces with the `get_output` node. Another scheduler calls it,
which downloads the data; an opaque placeholder would have reached that scheduler's functions as a value.

## What went wrong

- 461 upstream tests failed at first: `assert_eq` reads a persisted graph's values and expects arrays or futures. The
  task now has `result()`.
- The store kept 377 MB after a 128 MB array was released. The small `sum()` run that the client retained had imported
  the partitions. Such runs are now deleted at once, and the store returned to its 6 MB within 2 s.
- xarray assembles a result in a bound method of the lazy object, whose pickle holds the whole graph, and so would
  download every partition. The adapter binds that method to a copy without graphs.

## Release

A weak reference deletes the run, and so does closing the client. Keeping the data after `close` would need a new
connection in a finalizer, often to a `LocalCluster` that has stopped. A killed client leaves its runs, which have the
name `dask-persist` so that they can be found. A lease would remove them, but would also delete a paused notebook's data.

## Submit

`submit` calls `dask.compute` with a scheduler that only records the graph, so the run has Dask's own final steps and
its result needs nothing from the submitting process. A graph with client steps is refused: a worker that repeated
them would append twice, or write to a file that the client still has open.
