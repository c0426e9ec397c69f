# K29: The constants of a class that a task defined were unequal across outputs

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** `Tile.EMPTY` from two successors of one task compared unequal.
- **Cause:** Such a class got no token, because a copy of its constant could not equal the shared class's.
- **Fix:** An instance that is an attribute of its own class loads as that attribute. A member of an enum whose values compare by
  identity loads by its name. A second pickle makes such a value, if it is a plain instance or a `partial`, load as that of the shared class.
- **Tests:** The case K29 of `task_differs_from_direct_call.py`.
  The case K29 of `partly_fixed_values_differ.py`; `enums_of_a_task_with_identity_values` in `tests/programs/shared_values.txt`.
- **Cost:** One test per object in an output. An output with such an enum is pickled twice. Not measured.
