# K17: `__setstate__` emptied a dict that a global shared

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** A global lost the key that a model's `__setstate__` had popped.
- **Cause:** The state was the object's own attribute, and so the global's dict.
- **Fix:** `set_shared_state` restores that dict afterwards, unless the object has kept it. Passing a copy would have separated the objects
  that keep it.
- **Tests:** The case K17 of `shared_data_becomes_separate_copies.py`.
- **Cost:** One copy of such a dict per load.
