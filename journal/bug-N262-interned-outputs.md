# N262: Interned outputs became new objects

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** A `str` subclass with a cache, and two forms of singleton, were no longer the reader's instances.
- **Cause:** The fix of N206 guessed from the signature of `__new__` whether it interns.
- **Fix:** The producer makes pickle's call of `__new__`, and keeps the standard reduction if that returns the object itself.
- **Tests:** `interned_output_loses_identity.py`.
- **Cost:** One call of the user's `__new__` per such instance in an output.
