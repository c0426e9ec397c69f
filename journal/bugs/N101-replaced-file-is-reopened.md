# N101: workers read another file than the one that the client had open

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `rio.to_raster` over its own source wrote zeros. After a write and rename, a lazy netCDF array gave the new file's
sum.

**Cause.** An xarray file manager and a rasterio or netCDF4 dataset were sent as a path, and nothing checked that the path still
named the open file.

**Fix.** `serialization/open_datasets.py` looks for the path's file among the process's open descriptors. If it is absent, or
another open file may have had that name, the contents are compared once with the open dataset. If no path has them, a Dask graph
reads in the client, and any other use fails with the cause. Arguments and globals also carry the file's inode, size and a digest
of 17 samples. A worker accepts the same inode or an equal copy.

**Rejected.** The libraries expose no descriptor, and a hook in their `open` would miss datasets that were opened before Caravel's
first use. A modification time would refuse copies on unshared disks. Failing at `bind` would refuse loaded datasets, which still
hold their manager.

**Tests.** `tests/regressions/serialization/raster_overwritten_in_place_becomes_zeros.py` and
`tests/integration/test_dask_storage.py`.

**Cost.** One listing of descriptors and 68 KiB of reads per open dataset, a `stat` per later `bind` and per open on a worker. An
ambiguous dataset is read once in full. Not measured.

**Outputs and subdatasets.** In an output, unread data carries the identity too. Such an output is stored durably where there is room, so
its inode rarely matters to a recomputation, and a loaded dataset has none. The name of a GDAL subdataset is split around the first of
the dataset's `files`. At first the comparison found the replaced file equal: GDAL's netCDF driver returns its open handle for an equal
name. So the copy is opened by another spelling of the path.

**Limits.** A file that was renamed to an unrelated name is missed if the same process also has its replacement open. Two files of
equal size that differ only between the samples count as copies.
