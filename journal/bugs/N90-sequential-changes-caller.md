# N90: `run_sequential` left a task's changes in the caller's objects

- **Found by:** A model tester.
- **Symptom:** A new class attribute, and an attribute of a stateless global instance, reached later runs.
- **Cause:** Those objects are the caller's own, and only assigned names were restored.
- **Fix:** `LiveState.guard_names` removes the names that a task has added to a class, an enum member or a sentinel.
- **Tests:** `run_sequential_changes_the_callers_objects.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** Two listings of each class's names per task. Not measured.

## The remaining form

Only the names that Python, Pydantic and SQLAlchemy add on first use now stay. An executor's copies of classes kept such attributes too, and
have the same guard. The tests are the case N90 of `partly_fixed_state_differs.py`, and `registrations_of_earlier_tasks`.
