# N70: Changes inside `__registry__` were missed

- **Found by:** A model tester.
- **Symptom:** Neither the next `bind` nor the executor noticed them.
- **Cause:** Of names that start and end with an underscore, only plain functions were selected for assignment and comparison.
- **Fix:** Containers, arrays and the user's instances under such names are selected too, except names that Python, attrs and Pydantic
  derive.
- **Remains:** Classes with a metaclass other than `type` and `ABCMeta` keep the old rule, since frameworks own such names there.
- **Tests:** `underscored_class_attribute_changes_are_not_detected.py`; `changes_of_partly_mutable_objects` in
  `tests/programs/task_state.txt`.
- **Cost:** Not measured.
