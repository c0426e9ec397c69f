# N443: A cached figure was saved blank

- **Found by:** A model tester.
- **Symptom:** `plt.savefig` wrote an empty image from the second task on. 0.4.0 was right.
- **Cause:** N194's fix closed the figure whose axes a cached function had returned.
- **Fix:** A figure that one of a cached function's first eight misses opens stays open while that cache exists. The executor still closes
  one that a later miss opens, or one of a function that the client has already called.
- **Tests:** `cached_figure_is_saved_blank.py`.
- **Cost:** Other tasks in that executor see the open figure, as in 0.4.0.
