# N270: A `functools.wraps` patch of `numpy.mean` failed its tasks

- **Found by:** A model tester, as a regression of N60's fix.
- **Symptom:** The original in the patch's closure could not be pickled.
- **Cause:** It pickles as its name, which now gave the patch. Only built-in functions and ufuncs loaded as the executor's original.
- **Fix:** NumPy's dispatchers and Cython's functions do too.
- **Tests:** `patches_with_wraps` in `tests/programs/task_state.txt`.
- **Cost:** None known.
