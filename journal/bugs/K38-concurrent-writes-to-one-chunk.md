# K38: concurrent `compute` calls overwrote each other's part of a Zarr chunk

**Found by.** A model, by reading. A model tester reproduced it. A model wrote the fix.

**Symptom.** Two or three of eight arrays lost a write. Separately, annotations of dataframes and of collections inside `delayed`
have no effect.

**Cause.** Only the writes of one graph were compared. Dask itself discards those annotations before any scheduler sees the graph.

**Fix.** The client does each write of a part of a chunk, under one lock of its process. In a `LocalStore`, that write and a worker's
are also a compare-and-swap (`graph/dask_partial_writes.py`). Zarr writes through a mapping that records the bytes that it has read.
The new file replaces the old one, behind the fence of [K8](K8-superseded-execution-overwrites-file.md), only if that still has
those bytes. Otherwise the write repeats.

With Dask 2025.4, an annotated `delayed` call over a dataframe raised `GraphError`, because Dask's placeholder for a missing annotation was
taken as a value. It is ignored now.

**Rejected.** Refusing such writes would break `to_zarr(append_dim=...)`. A file lock would let a paused worker block all writers.
Reading the chunk back after the write misses a writer that has read earlier and writes later.

**Tests.** The `zarr` case of `tests/regressions/dask_adapter/dask_annotations_and_chunks_are_lost.py`, and
`tests/integration/test_dask_storage.py`.

**Cost.** With `compute`, those chunks pass through the store and the client. A partial chunk is read twice, and the chunks of one
such write are written in sequence: 100 chunks took 0.6 s, and 0.9 s before, on a busy machine.

A directory that is opened through fsspec's local file system or obstore's `LocalStore` takes the same swap, since the files are the same. Without it, four threads lost writes in all four such cases of
`test_unsynchronized_writers_may_write_parts_of_one_chunk`.

## Buckets

In an `ObjectStore` of a bucket, or an `FsspecStore` of s3fs, the swap is a conditional PUT (`graph/dask_bucket_writes.py`). A deletion
has no condition, so a stored chunk that now has only fill values is written instead. A server without conditions gets
plain PUTs; [N601](N601-transient-400-disables-conditional-put.md) has the rule.

`tests/integration/test_dask_bucket_writes.py` uses SeaweedFS. Its s3fs cases need that package. AWS, GCS
and Azure were not tested. Each conflict repeats the write; the time was not measured. With s3fs, a failure while the chunk's body is
read is not retried within the task.

## Given up

**Annotations.** No scheduler can get them. With Dask 2027.1, a dataframe that is built inside `dask.annotate` has the very same
expression object as one built outside, and Dask warns that it ignores them. The pickle of `delayed(len)(array)` no longer contains
the array's annotations. Both are built before Caravel is called, and possibly before it is imported. The `annotations` case is the
expected failure.

**Other stores.** Zarr's `Store` has no conditional write, and a subclass or a wrapper may write in its own way, so the swap cannot
bypass it. Two clients or submitted runs can lose a write to one chunk there, as two processes with Dask's synchronous scheduler can.
That also holds for a server without conditional PUTs. No swap was built for other file systems of fsspec, such as gcsfs and adlfs.
`test_writers_of_other_stores_may_write_parts_of_one_chunk` is the expected failure.

Two attempts were built for that test. One read the chunk again through the store's own `get` just before its `set`, and repeated the
write after a change. The other writer still fell between those calls, and its column was lost. The second refused each write of a part
of a chunk to such a store. It cannot see whether another writer exists, so it also refuses a single `to_zarr(append_dim=...)`.
