# Writes that do not survive a repeat or a neighbor

## Appends

A worker that died during `to_csv(single_file=True)` left 2,150,930 rows of 2,000,000 in a completed run: the task
appended again. `to_sql`, `to_hdf` and any fsspec file in append mode have the same form.

| Option | Outcome |
|---|---|
| Refuse | Safe, but a single CSV file is an everyday request. |
| Fail the run instead of repeating the task | Needs at-most-once tasks in the store, and leaves half a file at each worker loss. |
| Pass an offset along the chain and truncate first | CSV on a POSIX file system only, and a paused execution can still write later. |
| Run those tasks in the client | Chosen, and the only one built. One mechanism covers all writers, and nothing is written if the run fails. |

The cluster computes the writers' inputs as run outputs. Dask's synchronous scheduler runs the writers and their
descendants, with each download as a task, so a test finds at most three partitions read and not yet written. The task
that creates the file moves too, or its repeat would truncate the rest. The cost: partitions pass through the store,
and `to_sql(parallel=True)` is serial. Graphs without such a task are not traversed a second time.

## Zarr regions

The check of 0.2.1 compared each Dask chunk with its predecessor in one `store` call, so 32 one-row regions passed and
lost rows. The adapter now collects the Zarr chunks that each write of the graph covers, by the array's resolved
location, because each `to_zarr` opens its own object. If a task opens the target, its chunk shape is unknown in the
client, so each write checks itself against that target's other regions when it runs.

## Shuffles

Dask's disk shuffle ignores `ignore_index`, and so does its metadata, while the task shuffle that replaces it obeys the
flag. The replacement now clears it. Reading the staged task shuffle also showed that it filters a stage's groups by
output partition numbers, so a shuffle with selected partitions is rewritten to one stage. A first test compared
`reset_index()` after a shuffle, and was wrong: the order of rows within a shuffled partition is unspecified.

## `write_atomically`

It yields a path in a temporary directory, not a temporary name. GDAL and Pillow choose formats and sidecar names
from the file name, and `mkstemp` would publish mode 0600. It cannot keep a paused execution from renaming its own
whole file later: the file system has no fencing.
