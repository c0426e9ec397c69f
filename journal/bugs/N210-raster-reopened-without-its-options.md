# N210: a global raster lost the GDAL options of its `open`

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A stale sidecar file's `nodata` was applied, so a mean of 2 was 3.

**Cause.** A dataset does not record the `rasterio.Env` in which it was opened.

**Fix.** The client sends the shape, transform, nodata values, scales and offsets. The worker tries five options that change them,
and fails if none gives the client's.

**Tests.** `tests/regressions/serialization/raster_reopened_without_its_options.py`.

**Cost.** Up to five more opens of such a dataset.

**What remains.** An option that changes only masks, overviews or the CRS's definition is not detected.
