# N696: A scalar cached property made each task repeat work

- **Found by:** A model tester. It was a regression from an attempt at N603.
- **Symptom:** Each task loaded its globals again, and computed the cached results beyond 1,024 again.
- **Cause:** The loader's hit stored the property in the task's global, which counted as a change, and its results were withheld for that.
- **Fix:** That attempt was undone.
- **Test:** `tests/regressions/executor/string_property_reloads_globals.py`.
- **Cost:** N603 is open again.
