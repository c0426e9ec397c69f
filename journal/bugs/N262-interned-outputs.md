# N262: Interned outputs became new objects

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** A `str` subclass with a cache, and two forms of singleton, were no longer the reader's instances.
- **Cause:** The fix of N206 guessed from the signature of `__new__` whether it interns.
- **Fix:** An interned instance keeps the standard reduction. The first test for that, a trial call of `__new__`, caused N274.
- **Tests:** `interned_output_loses_identity.py`.
- **Cost:** One search of the class's registries per such instance in an output. Not measured.
