# N269: A cached loader ran for every task

- **Found by:** A model tester, as a regression of N54's fix.
- **Symptom:** If its result held a global and tasks changed any global, each task loaded the model again.
- **Cause:** The fix of N54 cleared a cache whose results held an object of the discarded load.
- **Fix:** Where a dict, list or attribute of a result holds a global's value, the new load's value replaces it. Keeping an unchanged object
  was rejected: a later task's write to the global would not show through the result.
- **Tests:** `cache_calls_the_current_objects` in `tests/programs/task_state.txt`.
- **Cost:** While a cache has results, the discarded load stays in memory until the new one is complete.

## The remaining forms

Each load records the paths of its objects, so a part of a global has a successor too. Tuples and bound methods are built again, closures are updated, and a
cache whose result is itself a global is filled again. Sets, deques, slots and partials are updated, and frozensets are built again.
If a task has changed a global inside a native object, the result is stale, so the loader must run again. The tests are the cases N269, N269_method and N269_set of `partly_fixed_state_differs.py`, and `cached_results_that_hold_globals_are_kept`.
The paths cost one pass over the state for the first load, and for later ones while a result holds a global.
On a busy machine, 20 tasks that changed a state of 40,000 objects took 15 s instead of 8 s.
