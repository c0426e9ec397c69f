# N274: The test for interning changed the output

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** A returned registry got an extra item, or grew without end.
- **Cause:** The fix of N262 called the user's `__new__` while it pickled.
- **Fix:** No user code runs: an instance counts as interned if a class attribute, or a global or closure of `__new__`, holds it directly
  or under the arguments that pickle would pass. A shared `__dict__` counts too. An output that forwards `__getattribute__` and has
  unpicklable attributes keeps the standard reduction.
- **Tests:** `interning_probe_changes_output.py`; `interned_output_loses_identity.py`; `output_with_custom_attributes_differs.py`.
- **Cost:** An instance that is interned in another kind of registry becomes a new object in an output, unless it is a named constant.
