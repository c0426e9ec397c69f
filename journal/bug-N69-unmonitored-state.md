# N69: A task's changes to some objects reached later runs

- **Found by:** A model tester.
- **Symptom:** A context variable's default, an enum member, a `datetime` subclass and slots kept a task's changes.
- **Cause:** The snapshot skipped subclasses of immutable types, and references do not show which slot is empty. A reload only updated an
  enum member's dict.
- **Fix:** The snapshot covers these, a function's annotations, an exception's cause and the attributes of pyproj objects. A load removes a
  member's other attributes.
- **Remains:** A task's `ABC.register`, its assignment to `__bases__`, and the handlers and filters of a named logger still last in its
  executor.
- **Tests:** `unmonitored_state_reaches_later_tasks.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** One comparison per such object. Not measured.
