# N448: A cached view showed an earlier task's array

- **Found by:** A model tester.
- **Symptom:** A cached slice of a global array kept the first task's writes. 0.4.0 has this bug too.
- **Cause:** `gc.get_referents` omits an array's `base`, so the search for objects of the discarded load missed it.
- **Fix:** The cache is cleared if a result views the memory of a global array that the task has changed. If the array is unchanged at the
  first reload, the view is kept and misses later writes: that is the open case N54_kept_object.
- **Tests:** `cached_view_shows_an_earlier_tasks_array.py`.
- **Cost:** Two digests of the viewed array. Not measured.
