# N213: `partialmethod` failed and annotations were lost on Python 3.14

- **Found by:** A model tester.
- **Symptom:** A run failed with `TypeError`, and `functools.wraps` copied no annotations.
- **Cause:** `partialmethod.__new__` now requires its function, and assigning `__annotations__` clears `__annotate__`.
- **Fix:** `partialmethod` has a reducer, and a loaded function gets an `__annotate__`.
- **Tests:** `functions_of_recent_python_versions` in `tests/programs/task_state.txt`.
- **Cost:** None known.
