# N282: an array behind a link to a missing mount read as fill values

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A sum of 640 was 520.

**Cause.** N102's first fix also accepted the metadata of the store's root.

**Fix.** Only the node's own metadata counts.

**Tests.** `tests/regressions/dask_adapter/linked_zarr_array_reads_fill_values.py`.

**Cost.** A missing chunk fails in a store that has only consolidated metadata.
