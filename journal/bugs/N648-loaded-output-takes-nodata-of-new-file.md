# N648: a loaded raster in an output took the `nodata` of a newer file

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** After its path was rewritten, the result's `rio.nodata` and the profile of `rio.to_raster` came from the new file.

**Cause.** A loaded output has no file identity, and the first fix of [N645](N645-loaded-raster-reopens-removed-file.md) preferred
any file that it could open to the saved profile.

**Fix.** The file is used only if it has the saved profile.

**Tests.** `tests/regressions/serialization/loaded_output_takes_nodata_of_new_file.py`.

**Cost.** One comparison of profiles per use; not measured. `clip(from_disk=True)` of such an output still reads the pixels of a new
file with an equal profile, and a raster that was closed before it was sent has no saved profile.
