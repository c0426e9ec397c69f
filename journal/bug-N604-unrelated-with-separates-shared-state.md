# N604: an unrelated `with` statement separates shared state (partly fixed)

- **Found by:** a model tester. 0.4.0 has it too, and the fix of N535 widened it.
- **Symptom:** A dict that two arguments share becomes two, if a helper of one's `__getstate__` has a statement such as `with open(path)`.
- **Cause:** Each `with` statement counted as a lock.
- **Fix:** `lock_search.py` reads what each `with` item calls. A function or method named `open` is no lock, nor is `contextlib.suppress`, or a
  context manager of a listed package such as `io`, `tempfile`, `warnings` or NumPy. Every other item still counts as one.
- **Tests:** The case `open` of `tests/regressions/values/unrelated_with_separates_shared_state.py`, `states_with_context_managers` in
  `tests/programs/shared_values.txt`, and `tests/unit/test_lock_search.py`.
- **Cost:** One search per class. Not measured.

## Given up

Other context managers, such as the user's own timer. The attempt searched the user's `contextmanager` functions like any helper, and
otherwise took them as no lock. A catalog whose context manager calls `fcntl.flock` then arrived torn while another thread appended to it,
which is the regression N460. The case `timer` is the expected failure.
