# N194: Plots contained the lines of earlier tasks

- **Found by:** A model tester.
- **Symptom:** `plt.show()` closes a figure in a notebook, but did not in its tasks.
- **Cause:** Agg's `show` does nothing, and executors kept pyplot's figures.
- **Fix:** A notebook's tasks use a backend whose `show` closes the figures. An executor closes a task's figures, and removes its new keys
  from `zarr.config`.
- **Tests:** `notebook_plots_contain_earlier_tasks.py`.
- **Cost:** One more option probe per task. Not measured.

## The remaining form

An executor restores `sys.path` before each task. A setup function's entries stay. An imported module or a cached result outlasts its task
and may rely on the removed entries, so a last finder in `sys.meta_path` searches them. An import that would otherwise fail can therefore
still succeed, as can one of a module that an earlier task has imported. It costs one comparison of the list per task.
The tests are the case N194 of `partly_fixed_context_differs.py`, and `search_path_of_a_cached_function` in `tests/programs/task_state.txt`.
