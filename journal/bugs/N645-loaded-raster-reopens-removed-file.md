# N645: a loaded raster reopened its removed file

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A task loaded a raster from a temporary directory. `rio.reproject` in the next task raised `RasterioIOError`.

**Cause.** rioxarray reads `nodata` and `profile` through the array's file manager, even after `load()`. The direct call still has the
file open, but a pickled manager opens its path again.

**Fix.** While the dataset is open, the `rio` accessor is sent with those two values (`RasterFile` in
`serialization/storage_objects.py`). They are used if the file was replaced before that, or cannot be opened.

**Rejected.** A proxy that always stood for the dataset failed with newer rioxarray, which passes it to GDAL.

**Tests.** `tests/regressions/serialization/loaded_raster_reopens_removed_file.py` and `test_loaded_raster_keeps_the_profile_of_its_file`.

**Cost.** The pickle of such an array has its profile. The time was not measured. `clip(from_disk=True)` and a warped view still
need the file.
