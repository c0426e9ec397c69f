# N102: a worker without the mount read fill values

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A sum of 64,000 was 38,000.

**Cause.** Zarr takes a missing key for an empty chunk. Only `LocalStore` had a guard, and it accepted an empty mount point.

**Fix.** A Zarr array or group that is unpickled gets a `VerifiedStorePath`, whatever its store. Each missing key, the first write
and a listing require the node's metadata.

**Rejected.** A check at load would contact the store for arrays that no task reads, and start Zarr's thread in spawners. A
wrapper store would change `array.store`. The first version missed the children of a consolidated group, which Zarr builds with a
plain `StorePath`.

**Tests.** `tests/regressions/dask_adapter/from_zarr_reads_fill_values_without_mount.py` and
`tests/integration/test_dask_storage.py`.

**Cost.** One more request per missing chunk, and per writing task. Not measured. The bytes of outputs with Zarr arrays change;
the frozen pickler of 0.4.0 restores the old ones.

**What remains.** A path that a task opens itself is not checked.
