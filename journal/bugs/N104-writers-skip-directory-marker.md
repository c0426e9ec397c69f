# N104: two writers put their files on a worker's private disk

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `to_parquet` with PyArrow's local file system and `to_zarr` with obstore's returned, and the client had no rows.

**Cause.** The marker was created only for a class named `LocalFileSystem` and for stores with a `root` or `path`.

**Fix.** `graph/dask_locations.py` resolves wrappers to a local path or a network protocol. A local path gets a marker. Storage
that resolves to neither is written by the client, and `submit` refuses it.

**Tests.** `tests/regressions/dask_adapter/writers_skip_directory_marker.py` and `tests/integration/test_dask_storage.py`.

**Cost.** Writes through an unlisted file system or store are serial, in the client.
