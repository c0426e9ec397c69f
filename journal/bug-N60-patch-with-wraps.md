# N60: A library patch with `functools.wraps` was dropped

- **Found by:** A model tester.
- **Symptom:** The task called the original function.
- **Cause:** `wraps` copies the module and name, by which a function counted as installed.
- **Fix:** `get_global_name` gives no installed name to a wrapper that has the user's globals or class in any layer.
- **Remains:** A patch that only applies one library's decorator to another library's function still counts as the original.
- **Tests:** `patch_with_functools_wraps_is_dropped.py`; `patches_with_wraps` in `tests/programs/task_state.txt`.
- **Cost:** A few lookups per installed function in a pickle. Not measured.
