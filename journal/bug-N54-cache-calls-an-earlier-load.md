# N54: A cached method read an earlier task's `self`

- **Found by:** A model tester.
- **Symptom:** With `self.read = functools.cache(self._read)`, later tasks got the first task's attributes, although no call was a cache
  hit.
- **Cause:** All loads of a function shared the first load's cached function, which still called that load's objects.
- **Fix:** `SharedCache` keeps one cache around a `functools.partial`, and points it to each new load's function. A reload clears a cache
  whose results hold a mutable object of the discarded load.
- **Remains:** That search covers caches of up to 1,024 entries, and 4,096 objects.
- **Tests:** `cached_method_reads_an_earlier_tasks_object.py`; `cache_calls_the_current_objects` in `tests/programs/task_state.txt`.
- **Cost:** A reload searches the results. See N269. Not measured.
