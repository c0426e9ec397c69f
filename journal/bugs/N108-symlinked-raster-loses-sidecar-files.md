# N108: a raster behind a relative link lost its mask

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A mean of 100 was 4,550.

**Cause.** The relative path was sent as its `realpath`, and GDAL looks for sidecar files beside the path that it is given.

**Fix.** Only the parent directory is resolved.

**Tests.** `tests/regressions/serialization/symlinked_raster_loses_sidecar_files.py`.

**Cost.** None. The bytes of such an output change; the frozen pickler of 0.4.0 restores the old ones.
