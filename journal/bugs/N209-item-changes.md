# N209: Some changes to a package's dict or list were dropped

- **Found by:** A model tester.
- **Symptom:** Augmented assignments, deletions, slices, aliases and conditional keys did not reach tasks.
- **Cause:** The scan knew few bytecode patterns, and never removed an item.
- **Fix:** It follows the stack to the instruction that uses the container, and follows aliases. Lists and sets change in place, and a
  removal makes the content exact. A table of scalars that is passed to a function is sent. Sending passed tables of any content failed: one
  held classes that cannot be loaded, which broke every task.
- **Tests:** `package_item_changes_are_dropped.py`; `changes_to_tables_of_installed_packages` in `tests/programs/task_state.txt`.
- **Cost:** Such a table, of up to 10,000 items, is sent with each function. Not measured.

## The remaining form

`argument_changes.py` finds the parameters whose items the user's functions assign or remove, also through further calls. A table that is
passed to one counts as changed in that way. Making every passed table exact was rejected: it would empty one that a package fills once in each
process. The tests are the cases N209 and N209_other_forms of `partly_fixed_context_differs.py`. If the program passes a package's container
anywhere, its first `bind` parses the user's files. Not measured.
