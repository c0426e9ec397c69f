# N68: An assignment to `dtype.names` was missed

- **Found by:** A model tester.
- **Symptom:** The next `bind` sent the old names, and a task's renaming reached later tasks.
- **Cause:** Every dtype counted as immutable.
- **Fix:** The snapshot compares the names of structured dtypes, nested ones included, and follows metadata.
- **Tests:** `renamed_array_fields_are_not_detected.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** One comparison per structured dtype. Not measured.
