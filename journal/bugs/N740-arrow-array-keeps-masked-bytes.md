# N740: an Arrow array keeps the uninitialized bytes below a mask

- **Found by:** a model tester. It is a regression of [value digests](../intermediates-in-memory.md); 0.5.0 stored the masked input.
- **Symptom:** `pyarrow.array(masked)` fails with `DigestMismatch` if it and `masked` are lost after a read, and `masked` came from `numpy.ma.masked_all`.
- **Cause:** The recomputed input has other bytes below its mask. Arrow keeps them in its null slots, which its pickle includes.
- **Test:** `tests/unit/test_output_remainders.py`.

## Fix

An output's primitive Arrow arrays have zeros in their null slots. Unlike the data below NumPy's masks, those bytes have no meaning, so no value digest is needed.
It costs a copy of each column that has nulls. The children of list and struct arrays are not cleared.
