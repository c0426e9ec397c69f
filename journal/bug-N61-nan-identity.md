# N61: NaN objects lost their identity

- **Found by:** a model tester.
- **Symptom:** `value in [np.nan, -9999]` and `fill_value is NODATA` changed their answers. Distinct NaNs inside tuples, and NumPy's NaN
  scalars, were merged, which dropped dict keys.
- **Cause:** Pickle has no memo for floats, and the canonical pickler interned tuples and scalars by their bytes.
- **Fix:** `nan_objects.py` writes `numpy.nan`, `math.nan` and the user's global NaNs as sentinels, and any other NaN once per pickle, also
  in columns. An unnamed NaN that both a large plain collection and the rest of an argument or state hold is still two objects.
- **Tests:** `nan_constant_loses_its_identity.py`; `nan_objects` in `tests/programs/value_fidelity.txt`.
  The case N61 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** One comparison per float in a column, and a dict entry per NaN. The bytes of an output now depend on which NaNs are identical.
