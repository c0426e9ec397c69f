# N694: A cached property had an earlier task's value

- **Found by:** A model tester. It was a regression from an attempt at N603; 0.4.0 doesn't have it.
- **Symptom:** Four tasks that each set their own region wrote to the first one's directory.
- **Cause:** A loader's hit stored the property's first value in each task's global, although it depended on that task's setting.
- **Fix:** That attempt was undone.
- **Test:** `tests/regressions/executor/cached_property_leaks_into_later_tasks.py`.
- **Cost:** N603 is open again.
