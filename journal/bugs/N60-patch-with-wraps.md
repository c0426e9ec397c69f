# N60: A library patch with `functools.wraps` was dropped

- **Found by:** A model tester.
- **Symptom:** The task called the original function.
- **Cause:** `wraps` copies the module and name, by which a function counted as installed.
- **Fix:** `get_global_name` gives no installed name to a wrapper that has the user's globals or class in any layer.
- **Tests:** `patch_with_functools_wraps_is_dropped.py`; `patches_with_wraps` in `tests/programs/task_state.txt`.
- **Cost:** A few lookups per installed function in a pickle. Not measured.

## The remaining form

If the user's code assigns an attribute of a package, and its value has more wrappers than the package's source has decorators, it is sent
by value. The tests are the case N60 of `partly_fixed_context_differs.py`, and `patches_with_a_decorator_of_a_library`. The cost is one parse
of that source file.

That test showed another bug, which 0.4.0 has too: any task under `@np.errstate(...)` failed with `TypeError`. NumPy compares a stateless
constant by identity, and the task had a copy. Such a constant of an installed module is now sent by its name.
`function_under_a_decorator_with_a_sentinel` in `tests/programs/task_state.txt` shows it.
