# N71: A cached `__getitem__` kept its results for later runs

- **Found by:** A model tester.
- **Symptom:** A second run read the first run's file content.
- **Cause:** As in N70, the cache was no selected attribute, so the executor did not know it.
- **Fix:** A cached function is selected under any name.
- **Tests:** `cached_special_method_outlives_its_run.py`.
- **Cost:** None known.
