# N604: an unrelated `with` statement separates shared state

- **Found by:** a model tester. 0.4.0 has it too, and the fix of N535 widens it.
- **Symptom:** A dict that two arguments share becomes two, if a helper of one's `__getstate__` has a statement such as `with open(path)`.
- **Cause:** Each `with` statement counts as a lock.
- **Test:** `tests/regressions/values/unrelated_with_separates_shared_state.py`, an expected failure.

## Still open

No fix was tried.
