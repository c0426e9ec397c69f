# N257: a key refuses the repeat of `Dataset.to_zarr`

**Found by.** A model tester. 0.4.0 has the bug too.

**Symptom.** An unchanged keyed job that writes several variables gets `IdempotencyKeyError` in a new process.

**Cause.** Two parts of the fingerprint follow `PYTHONHASHSEED`: the step before xarray's `_finalize_store`, which seems to list the writes, and the
marker paths of `finish-writes`. The rest is equal.

The marker paths were a wrong guess for the plain job: they are not part of its expression. They are part of a barrier before a user's own successor.

**Fix.** `_finalize_store` deletes its list of writes unread, so the fingerprint sorts that one list. A barrier counts as the value that it passes on.

**Tests.** `key_refuses_repeat_of_to_zarr.py`, with and without a successor.

**Cost.** Only keyed Dask submissions pay one more hash per list. Not measured.
