# N600: a nested cached function repeats its change of an option

- **Found by:** a model tester. It is a regression from the fix of N444; 0.4.0 is right.
- **Symptom:** A cached loader calls a cached function that sets a pandas option. From an executor's second task on, a later call of the inner function runs again, and overrides the task's own setting.
- **Cause:** The loader's hit repeats the change, but the inner function's entry stays withheld.
- **Test:** `tests/regressions/executor_state/nested_cached_call_overrides_task_setting.py`, an expected failure.

## Still open

No fix was tried.
