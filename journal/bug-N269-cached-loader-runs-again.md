# N269: A cached loader ran for every task

- **Found by:** A model tester, as a regression of N54's fix.
- **Symptom:** If its result held a global and tasks changed any global, each task loaded the model again.
- **Cause:** The fix of N54 cleared a cache whose results held an object of the discarded load.
- **Fix:** Where a dict, list or attribute of a result holds a global's value, the new load's value replaces it. Keeping an unchanged object
  was rejected: a later task's write to the global would not show through the result.
- **Remains:** A result that is a global itself, holds one in a tuple, or holds a part of one, still clears its cache.
- **Tests:** `cache_calls_the_current_objects` in `tests/programs/task_state.txt`.
- **Cost:** While a cache has results, the discarded load stays in memory until the new one is complete.
