# N260: A dict subclass with `self.__dict__ = self` lost its attributes

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** `settings.scale` was the class's default, or raised `AttributeError`.
- **Cause:** The fix of N205 skipped a `__dict__` that was empty, and this one is the still empty instance.
- **Fix:** The `__dict__` is always sent and assigned.
- **Tests:** `attribute_dict_loses_attributes.py`.
- **Cost:** An empty dict per instance of a class with hooks.
