# N331: A dataframe with list cells could not be passed with a part of itself

- **Found by:** A model tester. It was a regression of a fix of this release.
- **Symptom:** `f.bind(table, table.iloc[0])` failed to load its arguments, and `f.bind(table, table[mask])` did not return.
- **Cause:** `bind` pickled an argument again until it found no new link. NumPy pickles an array of objects as a temporary list, which became
  a new part with new links in each pickle. A `__getstate__` or `__reduce__` that copies a long list of rows had the same effect.
- **Fix:** A link can lead to a cell, so the dataframe stays a part, and an array's temporary list is never one. The number of pickles is
  bounded: if the second one finds further links, one more has every collection with containers inline.
- **Tests:** `cells_that_another_argument_holds` in `tests/programs/shared_values.txt`.
- **Cost:** Binding a dataframe of 20,000 list cells with one of its rows took 27 ms, against 9 ms in 0.4.0, which made copies. An argument
  that needs the last pickle shares no such collection with other tasks.
