# N445: A cached index of a global was built for each task

- **Found by:** A model tester.
- **Symptom:** With a result such as `KDTree(POINTS)`, a change to an unrelated global repeated the loader. 0.4.0 ran it once.
- **Cause:** The cache was cleared whenever a result held an object of the discarded load that could not be replaced.
- **Fix:** The result keeps that object, as in 0.4.0. The cache is cleared only if the object's pickle differs from its successor's. The
  values of an `OrderedDict` or `defaultdict` are now replaced. A later task's change to the global does not show through a kept object,
  which reopens a form of N54.
- **Tests:** `cached_index_of_a_global_is_built_for_each_task.py`; `cached_loader_that_reads_runs_once` in `tests/programs/task_state.txt`.
- **Cost:** Two pickles of each kept object, once. It stays in memory beside its successor. Not measured.
