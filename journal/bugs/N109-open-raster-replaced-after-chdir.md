# N109: after `os.chdir`, a task opened another raster of the same name

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A change of 600 was 0, for a global dataset and for a lazy argument.

**Cause.** A relative name was resolved in the directory of the `bind`.

**Fix.** The search of N101 also tries the open files whose paths end with the name, and the contents decide. A rebuilt raster
must have the client's shape and transform, which exposes other GDAL options at its `open`.

**Tests.** `tests/regressions/serialization/open_raster_replaced_after_chdir.py` and `tests/integration/test_dask_storage.py`.

**Cost.** One full read of a dataset whose directory the client has left. Not measured.
