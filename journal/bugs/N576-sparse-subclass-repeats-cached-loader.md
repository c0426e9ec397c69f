# N576: A read of a sparse array's subclass repeated a cached loader

- **Found by:** A model, during the fix of N523.
- **Symptom:** A cached loader that only read a global of the user's subclass of `csr_array` ran for each task.
- **Cause:** That subclass is a plain class, so the flags that SciPy stores at a read counted as the loader's change.
- **Fix:** `_has_canonical_format` and `_has_sorted_indices` count as cached properties. A read that sorts the indices in place is still a change.
- **Test:** `cached_loaders_and_sparse_subclasses` in `tests/programs/task_state.txt`.
- **Cost:** None.
