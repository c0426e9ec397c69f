# N47: Long lists of SciPy results were unreadable

- **Found by:** Two model testers, separately.
- **Symptom:** A completed run's list of 64 or more `linregress` results raised `SerializationError` at each read. Other result tuples lost
  attributes.
- **Cause:** The column encoder stored any tuple subclass with `_fields` as `cls(*row)`.
- **Fix:** The shortcut applies only if each item's own reduction is exactly that call, without state. A test of the class alone would not
  do: an executor's copy of a named tuple has a `__dict__`. Outputs of 0.4.0 never had the missing fields, so they must be computed again.
- **Tests:** `scipy_results_break_in_long_lists.py`; `test_tuple_subclass_keeps_its_own_reduction`.
- **Cost:** One reduction per named tuple, 0.4 s per 100,000 on a busy machine.
