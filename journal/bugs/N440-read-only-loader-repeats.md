# N440: A cached loader that only read a global ran for each task

- **Found by:** A model tester.
- **Symptom:** A loader that read an xarray dataset, a sparse matrix, a flag or a `cached_property` ran ten times for ten tasks. 0.4.0 ran
  it once.
- **Cause:** N54's fix compared the whole state around a cache miss, and counted the caches that a read fills as changes.
- **Fix:** `DataSnapshot` compares only bindings, containers, numeric arrays, and the user's functions and plain instances. A library's
  object is compared only if a new result holds it, at the next load. That reopens a form of N54. Another thread's change to the user's data
  during a miss still repeats the loader.
- **Tests:** `read_only_cached_loader_runs_for_each_task.py`; `cached_loader_that_reads_runs_once` and
  `cached_loader_changes_a_library_object` in `tests/programs/task_state.txt`.
- **Cost:** Two pickles of each library object that a new result shares with the globals. Not measured. If the task that ran the loader also
  changes that object, the loader runs again.
