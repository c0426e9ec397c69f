# N90: `run_sequential` left a task's changes in the caller's objects

- **Found by:** A model tester.
- **Symptom:** A new class attribute, and an attribute of a stateless global instance, reached later runs.
- **Cause:** Those objects are the caller's own, and only assigned names were restored.
- **Fix:** `LiveState.guard_names` removes the names that a task has added to a class, an enum member or a sentinel.
- **Remains:** A new attribute whose name starts with two underscores stays.
- **Tests:** `run_sequential_changes_the_callers_objects.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** Two listings of each class's names per task. Not measured.
