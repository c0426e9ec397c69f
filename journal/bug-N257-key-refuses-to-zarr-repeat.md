# N257: a key refuses the repeat of `Dataset.to_zarr` (open)

**Found by.** A model tester. 0.4.0 has the bug too.

**Symptom.** An unchanged keyed job that writes several variables gets `IdempotencyKeyError` in a new process.

**Cause.** Two parts of the fingerprint follow `PYTHONHASHSEED`: the step before xarray's `_finalize_store`, which seems to list the writes, and the
marker paths of `finish-writes`. The rest is equal.

**Not fixed.** The order of a list counts everywhere else, and no safe exception was found in time. A fixed `PYTHONHASHSEED` avoids the refusal.

**Tests.** `key_refuses_repeat_of_to_zarr.py`, an expected failure.
