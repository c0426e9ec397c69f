# N530: An empty `rasterio.CRS` could not be loaded

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** The task failed with "The WKT could not be parsed".

**Cause.** Rasterio's pickle has only the WKT, and its load rejects an empty one.

**Fix.** `_reduce_crs` pickles it as a call of the class without arguments.

**Tests.** `empty_coordinate_system` in `tests/programs/value_fidelity.txt`.

**Cost.** None.
