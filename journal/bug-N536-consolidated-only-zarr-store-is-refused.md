# N536: a Zarr 2 store with only `.zmetadata` fails at an empty chunk

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** The error said that the store has been removed.

**Cause.** `_Node.require_metadata` accepts only the node's own metadata file.

**Still open.** No fix was built, for lack of time. It should also accept the consolidated metadata of a group above.

**Tests.** `tests/regressions/state/consolidated_only_zarr_store_is_refused.py`, an expected failure.
