# N600: a nested cached function repeats its change of an option

- **Found by:** a model tester. It is a regression from the fix of N444; 0.4.0 is right.
- **Symptom:** A cached loader calls a cached function that sets a pandas option. From an executor's second task on, a later call of the inner function runs again, and overrides the task's own setting.
- **Cause:** The loader's hit repeats the change, but the inner function's entry stays withheld.
- **Fix:** A miss records the cached calls inside it, at any depth. The hit that repeats its changes returns their entries to their caches.
  That also holds for a loader that restores what the inner call has changed. If the task has already made the inner call, the hit does not
  repeat that call's changes: the loader runs again.
- **Tests:** `tests/regressions/executor/nested_cached_call_overrides_task_setting.py`, and `nested_calls` in `cached_function_changes_the_context.py`.
- **Cost:** One cache lookup per nested call and task. Not measured. A loader runs once more in an executor whose task has made the inner call
  and then assigned the earlier value again.
- **Limits:** A function's recursive calls of itself are not recorded, nor are calls in a thread that the loader starts.
