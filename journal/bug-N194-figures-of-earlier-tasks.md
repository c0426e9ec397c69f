# N194: Plots contained the lines of earlier tasks

- **Found by:** A model tester.
- **Symptom:** `plt.show()` closes a figure in a notebook, but did not in its tasks.
- **Cause:** Agg's `show` does nothing, and executors kept pyplot's figures.
- **Fix:** A notebook's tasks use a backend whose `show` closes the figures. An executor closes a task's figures, and removes its new keys
  from `zarr.config`.
- **Remains:** A task's entries in `sys.path` stay, since a module that it imported may rely on them.
- **Tests:** `notebook_plots_contain_earlier_tasks.py`.
- **Cost:** One more option probe per task. Not measured.
