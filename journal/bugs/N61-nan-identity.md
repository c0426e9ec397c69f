# N61: NaN objects lost their identity

- **Found by:** a model tester.
- **Symptom:** `value in [np.nan, -9999]` and `fill_value is NODATA` changed their answers. Distinct NaNs inside tuples, and NumPy's NaN
  scalars, were merged, which dropped dict keys.
- **Cause:** Pickle has no memo for floats, and the canonical pickler interned tuples and scalars by their bytes.
- **Fix:** `nan_objects.py` writes `numpy.nan`, `math.nan` and the user's global NaNs as sentinels, and any other NaN once per pickle, also
  in columns. If a large plain collection holds an unnamed NaN of the rest of its argument, that loads as the collection's item. In a state, such
  collections are pickled with the rest.
- **Tests:** `nan_constant_loses_its_identity.py`; `nan_objects` in `tests/programs/value_fidelity.txt`;
  `unnamed_nan_in_a_large_collection` in `tests/programs/shared_values.txt`.
  The case N61 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** One comparison per float in a column, and a dict entry per NaN. The bytes of an output now depend on which NaNs are identical.
  An argument with an unnamed NaN searches its large collections once.

## Given up

An unnamed NaN that two arguments hold, or an argument and a global, or two large collections of one argument. The attempt treated NaNs as
mutable objects, so that such arguments are pickled together. That gave the right answer, but `map(values[:500], values=values)` over 200,000
numbers, a tenth of them NaN, took 46 s instead of 0.3 s: each NaN item needs a copy of its own of the list. `math.nan`, `numpy.nan` and a
NaN in a global variable keep their identity everywhere.
