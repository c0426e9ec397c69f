# N451: A cached selection of a global dataframe ran for each task

- **Found by:** A model tester.
- **Symptom:** A loader that returned a column, filter or merge of a global dataframe ran for each task. 0.4.0 ran it once.
- **Cause:** Probably those of N440 and N445, since the result shares internal objects with the global. It was not isolated.
- **Fix:** The fixes of N440 and N445.
- **Tests:** `cached_selection_of_a_global_frame_runs_for_each_task.py`.
- **Cost:** See those.
