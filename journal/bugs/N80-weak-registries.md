# N80: A weak registry arrived empty

- **Found by:** a model tester.
- **Symptom:** A global `WeakValueDictionary` had no entries in the task. The same held for a `WeakSet` in arguments and outputs.
- **Cause:** The objects that kept the items alive were not in the pickle.
- **Fix:** The copy of a weak container holds the items that it was loaded with. Outside the globals, it releases those that the rest of
  the value holds. It decides that as the garbage collector does, since a reference count alone mistook a cycle for a holder.
- **Tests:** `weak_registry_is_empty_in_a_task.py`; `views_and_weak_containers` in `tests/programs/value_fidelity.txt`;
  `weak_containers_with_cycles` in `tests/programs/shared_values.txt`.
- **Cost:** In globals, those items stay even after the task has dropped its own references. For other values see N264.
  Their load visits each object below the items once. Not measured.
