# N442: A repeated cached function duplicated its handlers

- **Found by:** A model tester.
- **Symptom:** Task n wrote each record n times. 0.4.0 wrote it once.
- **Cause:** A cached function that changed a global ran again for each task, and its handlers stayed.
- **Fix:** A function that has added a handler to a named logger is not repeated. Loggers of installed packages do not count, since an
  import adds those handlers once.
- **Tests:** `repeated_cached_function_duplicates_handlers.py`.
- **Cost:** Later tasks lack that function's change to a global, as in 0.4.0. Two passes over the loggers for each of the first eight
  misses; not measured.
