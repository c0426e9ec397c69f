# N263: A `Counter` subclass with a lock was refused

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** It failed as an argument and as an output.
- **Cause:** The fix of N205 sent the attributes that the pickles of `Counter` and `defaultdict` omit.
- **Fix:** If those cannot be pickled, the class's own reduction applies, whose `__init__` creates them again.
- **Tests:** `counter_with_lock_is_refused.py`.
- **Cost:** A trial pickle of such attributes. Not measured.
