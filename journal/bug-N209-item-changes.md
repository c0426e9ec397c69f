# N209: Some changes to a package's dict or list were dropped

- **Found by:** A model tester.
- **Symptom:** Augmented assignments, deletions, slices, aliases and conditional keys did not reach tasks.
- **Cause:** The scan knew few bytecode patterns, and never removed an item.
- **Fix:** It follows the stack to the instruction that uses the container, and follows aliases. Lists and sets change in place, and a
  removal makes the content exact. A table of scalars that is passed to a function is sent. Sending passed tables of any content failed: one
  held classes that cannot be loaded, which broke every task.
- **Remains:** A removal inside a function that receives a dict is missed, as is any change there to a table of other objects.
- **Tests:** `package_item_changes_are_dropped.py`; `changes_to_tables_of_installed_packages` in `tests/programs/task_state.txt`.
- **Cost:** Such a table, of up to 10,000 items, is sent with each function. Not measured.
