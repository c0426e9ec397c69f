# N740: an Arrow array keeps the uninitialized bytes below a mask

- **Found by:** a model tester. It is a regression of [value digests](../intermediates-in-memory.md); 0.5.0 stored the masked input.
- **Symptom:** `pyarrow.array(masked)` fails with `DigestMismatch` if it and `masked` are lost after a read, and `masked` came from `numpy.ma.masked_all`.
- **Cause:** The recomputed input has other bytes below its mask. Arrow keeps them in its null slots, which its pickle includes.
- **Test:** `tests/unit/test_output_remainders.py`, an expected failure.

## Not attempted

The value digest could omit Arrow's null slots too. No nullable column of pandas or DuckDB that was tried had uninitialized data there.
