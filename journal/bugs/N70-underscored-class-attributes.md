# N70: Changes inside `__registry__` were missed

- **Found by:** A model tester.
- **Symptom:** Neither the next `bind` nor the executor noticed them.
- **Cause:** Of names that start and end with an underscore, only plain functions were selected for assignment and comparison.
- **Fix:** Containers, arrays and the user's instances under such names are selected too, except names that Python, attrs and Pydantic
  derive.
- **Tests:** `underscored_class_attribute_changes_are_not_detected.py`; `changes_of_partly_mutable_objects` in
  `tests/programs/task_state.txt`.
- **Cost:** Not measured.

## The remaining form

Such data is now selected under any metaclass, unless a framework owns it. A framework owns a name that its metaclass or its own base class
has too, and a container of its own objects. The tests are the cases N70 and N70_later_task of `partly_fixed_state_differs.py`, and
`underscored_attributes_under_a_metaclass` in `tests/programs/task_state.txt`.
