# N80: A weak registry arrived empty

- **Found by:** a model tester.
- **Symptom:** A global `WeakValueDictionary` had no entries in the task. The same held for a `WeakSet` in arguments and outputs.
- **Cause:** The objects that kept the items alive were not in the pickle.
- **Fix:** The copy of a weak container holds the items that it was loaded with.
- **Tests:** `weak_registry_is_empty_in_a_task.py`; `views_and_weak_containers` in `tests/programs/value_fidelity.txt`.
- **Still open:** An argument's weak container loses an item that only a reference cycle holds. The case N80 of
  `partly_fixed_values_differ.py` is an expected failure.
- **Cost:** In globals, those items stay even after the task has dropped its own references. For other values see N264.
