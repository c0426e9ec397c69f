# N54: A cached method read an earlier task's `self`

- **Found by:** A model tester.
- **Symptom:** With `self.read = functools.cache(self._read)`, later tasks got the first task's attributes, although no call was a cache
  hit.
- **Cause:** All loads of a function shared the first load's cached function, which still called that load's objects.
- **Fix:** `SharedCache` keeps one cache around a `functools.partial`, and points it to each new load's function. A reload clears a cache
  whose results hold a mutable object of the discarded load.
- **Tests:** `cached_method_reads_an_earlier_tasks_object.py`; `cache_calls_the_current_objects` in `tests/programs/task_state.txt`.
- **Cost:** A reload searches the results. See N269. Not measured.

## The remaining form

The search has no limit for a new result. It covers each result once, and later visits only the containers that held an alias. For up to 1,024
entries it also repeats the first 4,096 objects, in case a task has stored a global in an older result. The tests are the case N54 of
`partly_fixed_state_differs.py`, and `cached_results_that_hold_globals_are_kept` in `tests/programs/task_state.txt`.
The first reload takes about 20 µs per entry. 300 tasks that changed a global beside 200,000 entries took 17 s instead of 5 s on a busy machine.

## Cached functions that change the state

A model found these while it fixed N269:

- A loader that assigned a global or filled a global table ran once. Later tasks got a cache hit and the initial state. 0.4.0 had this bug too.
- A loader that changed a global and returned it in a dict gave later tasks the unchanged global. The first fix of N269 had caused that.

`SharedCache` now compares the state around each of its first eight misses in a run. If a call has changed it, the cache is cleared before
each task. It compared library objects by their pickles, which caused N440 and N450, and now skips them.
`cached_loader_changes_the_state` is the test. A function whose first effect is in a later miss is not detected, since a snapshot for every
miss would make a memoized function quadratic. That is still open, and the case N54_late_effect shows it.

The cost is up to eight snapshots per cached function, run and executor. A loader that changes a global, even a counter, runs for each task.

Narrowing these fixes (N440, N442, N445) reopened three forms that 0.4.0 has too. Later tasks lack a cached function's change to a library's object that
it does not return (N54_library_effect), and its changes to globals if it also adds a log handler. A global inside a `partial`, a set, a view or a native object
of a result misses the changes of later tasks (N54_kept_object).
