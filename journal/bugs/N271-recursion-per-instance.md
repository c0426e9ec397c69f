# N271: A long chain of frozen dataclasses exceeded the recursion limit

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** An output with 290 nested instances failed.
- **Cause:** The state of the fix of N205 was a tuple, which added a level of recursion per instance.
- **Fix:** An instance that has only a `__dict__` has that dict as its state.
- **Tests:** `nested_instances_exceed_recursion_limit.py`.
- **Cost:** None.
