# N523: A cached loader's change to an instance of the user's class was lost

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** From the second task on, a global lacked the loader's change if it was a slotted dataclass, a pydantic model, a named tuple or an estimator.

**Cause.** `DataSnapshot` treated an instance of any class but a plain one as a library's object, and did not enter it.

**Fix.** It compares the attributes, slots and items of an instance of any user's class. If that class is not plain and has a library's base class, it skips
the attributes whose names start with an underscore, since those may be caches.

**Tests.** `tests/regressions/executor/cached_loader_change_to_own_class_is_lost.py`, and `cached_loaders_and_instances_of_other_classes` in `tests/programs/task_state.txt`.

**Cost.** A larger snapshot for each of a cache's first eight misses; not measured. For a subclass of a SciPy sparse array, see N576.
