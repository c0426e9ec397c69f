# N443: A cached figure was saved blank

- **Found by:** A model tester.
- **Symptom:** `plt.savefig` wrote an empty image from the second task on. 0.4.0 was right.
- **Cause:** N194's fix closed the figure whose axes a cached function had returned.
- **Fix:** A figure that a cached function opens stays open while that cache exists. The executor still closes one of a function
  that opened none in its first eight misses, or that the client has already called.
- **Tests:** `cached_figure_is_saved_blank.py`.
- **Cost:** Other tasks in that executor see the open figure, as in 0.4.0.
