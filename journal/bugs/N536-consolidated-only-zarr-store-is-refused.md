# N536: a Zarr 2 store with only `.zmetadata` fails at an empty chunk

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** The error said that the store has been removed.

**Cause.** `_Node.require_metadata` accepts only the node's own metadata file.

**Fix.** It also accepts the `.zmetadata` of the node or of a group above it.

**Tests.** `tests/regressions/dask_adapter/consolidated_only_zarr_store_is_refused.py`.

**Cost.** An array that is removed from such a group reads as fill values, as in a direct call.
