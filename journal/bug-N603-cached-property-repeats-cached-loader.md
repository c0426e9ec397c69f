# N603: a cached property repeats a cached loader

- **Found by:** a model tester. It is a regression from the fix of N524.
- **Symptom:** A loader whose result holds a global with a cached `Path` property ran 20 times. On 0.4.0 it ran once.
- **Cause:** Each property value outside `SCALAR_TYPES` counted as mutable.
- **Fix:** A value that is immutable at every depth, such as a path or a tuple of them, no longer repeats the loader. Each task's first hit
  stores that value in the task's own global, unless the task has filled the property already.
- **Rejected:** Only adding `Path` to the types. The next load would compute the property again, so a loader that wrote a file under
  `Path(tempfile.mkdtemp())` would return settings that name an empty directory. A string property had that bug, and the fix closes it too.
- **Tests:** `tests/regressions/executor_state/cached_property_repeats_cached_loader.py`, and `cached_properties` in `cached_function_changes_the_context.py`.
- **Cost:** Such a loader has the cost of N444's fix, now also for a scalar property: at most 1,024 results are kept. Each task that calls it
  changes the global, so the next one loads the function again. Not measured.
