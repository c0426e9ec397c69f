# K29: The constants of a class that a task defined were unequal across outputs

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** `Tile.EMPTY` from two successors of one task compared unequal.
- **Cause:** Such a class got no token, because a copy of its constant could not equal the shared class's.
- **Fix:** An instance that is an attribute of its own class loads as that attribute. An enum whose values compare by identity is still
  copied for each output.
- **Tests:** The case K29 of `task_differs_from_direct_call.py`.
  The case K29 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** One test per object in an output. Not measured.
