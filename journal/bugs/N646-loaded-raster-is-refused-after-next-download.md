# N646: a loaded raster was refused after its file had been replaced

**Found by.** A model tester. It is a regression of the fix of N101; 0.4.0 doesn't have it.

**Symptom.** A loop downloaded each scene to one path, loaded it and bound it. `rio.reproject` in the tasks raised `OSError`, with the
advice to load the data.

**Cause.** rioxarray opened the file for its `nodata`, and the manager of an argument verifies the file's identity.

**Fix and cost.** Those of [N645](N645-loaded-raster-reopens-removed-file.md).

**Tests.** `tests/regressions/serialization/loaded_raster_is_refused_after_next_download.py` and
`test_loaded_raster_keeps_the_profile_of_its_file`.
