# N59: An imported object of a library became a copy

- **Found by:** A model tester.
- **Symptom:** After `from matplotlib import rcParams`, a task's settings had no effect.
- **Cause:** Every picklable global was copied.
- **Fix:** Objects that hold a library's options load by name. A dict, list, set or plain instance of an installed module loads as the
  executor's own, with the client's content, which is undone afterwards (`installed_objects.py`). The copy of the current `decimal` context
  becomes the task's current one. Replacing the library's global with the copy was rejected: it breaks the library's own identity checks.
- **Remains:** Instances with their own pickling or `__getattr__` are still copies. Those with their own equality no longer are.
  Items that only the executor has are kept if they are functions or classes, or if the client's table is empty, since packages
  fill such tables once.
- **Tests:** `imported_library_object_becomes_a_copy.py`; `imported_objects_of_installed_packages` in `tests/programs/task_state.txt`.
  The case `N59_own_pickle` of `partly_fixed_context_differs.py` is an expected failure.
- **Cost:** A load compares each item by its pickle. Not measured.

## Given up

Objects with their own pickle. The attempt linked them as plain instances. A library's pool, whose `__getstate__` omits its process ID and
whose methods check it, then got the client's ID and raised in the task. It is right today. Such hooks exist because the attributes do not
transfer, and calling `__setstate__` on the executor's live object could not be undone.
