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
miss would make a memoized function quadratic.

The cost is up to eight snapshots per cached function, run and executor. A loader that changes a global, even a counter, runs for each task.

A global inside a `partial`, a set, a `deque` or a slot of a result is now replaced too (N54_kept_object, N269).

## Given up

Each attempt limited the cache to verified results, and repeated loaders that run once in 0.4.0.

- **An effect after the eighth miss** (N54_late_effect). The attempt cleared a cache with unmonitored misses whenever a task had changed the state.
  That gave the right value. But 20 tasks that appended to a global list and read 30 cached entries made 600 calls instead of 30, and took
  12 s instead of 0.7 s.
- **A change to a library's object that the function does not return** (N54_library_effect). Comparing those objects was the first fix. A read
  changes the pickle of an xarray dataset or a sparse matrix too, so read-only loaders ran for each task (N440, N450).
- **A change to a global by a function that also adds a log handler.** Repeating it wrote each record several times (N442). Removing a task's
  handlers lost records (N441).
- **A later task's write to a global inside a view or a native object of a result.** Clearing such caches built an index such as
  `KDTree(POINTS)` for each task (N445).
