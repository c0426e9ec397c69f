# N698: An object that `flock` protects arrived torn

- **Found by:** A model tester. It was a regression from an attempt at N604; 0.4.0 doesn't have it.
- **Symptom:** While another thread appended, tasks got a list that contradicted its count.
- **Cause:** `with open(...)` counted as no lock, so the live list replaced the copy that `__getstate__` had made under `flock`.
- **Fix:** That attempt was undone.
- **Test:** `tests/regressions/serialization/state_copied_under_flock_arrives_torn.py`.
- **Cost:** N604 is open again in full.
