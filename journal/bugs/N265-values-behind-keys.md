# N265: `dict.keys()` stored the dict's values

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** A reader of the result got a password through `.mapping`.
- **Cause:** The fix of N84 stored the whole dict to keep the view attached.
- **Fix:** `keys()` and `values()` stay attached only if the pickle has their dict anyway.
- **Tests:** `dict_keys_store_hidden_values.py`.
- **Cost:** None. For a view that precedes its dict, see N370.
