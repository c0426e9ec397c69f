# N272: A function from a returned graph got the outer reader's globals

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** It read 1 instead of the 5 that the graph's task had assigned.
- **Cause:** The fix of N58 asked only whether the producer had changed its own state, which already differed from the outer graph's.
- **Fix:** A function that was bound inside a task links no returned function.
- **Tests:** `function_of_returned_graph_loses_globals.py`.
- **Cost:** Functions that the tasks of a returned graph return keep a copy of their globals, as in 0.4.0.
