# N73: A lock that a task left acquired blocked later tasks

- **Found by:** A model tester.
- **Symptom:** The next task of that function waited forever.
- **Cause:** Locks counted as immutable, so the loaded function was reused.
- **Fix:** An executor compares the state of each lock in a function or a cached argument. A client does not, since a copy is always
  unlocked.
- **Tests:** `global_lock_stays_held_for_the_next_task.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** One `repr` per lock and task. Not measured.
