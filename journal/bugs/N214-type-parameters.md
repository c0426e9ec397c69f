# N214: Type parameters were refused or lost

- **Found by:** A model tester.
- **Symptom:** `class C[*Ts]` and a bound that refers to its parameter were refused, and `__type_params__` was empty.
- **Cause:** Their module is `typing`, so they counted as installed, and bounds were evaluated before the parameter existed.
- **Fix:** A declared parameter is declared again with lazy expressions, and functions keep `__type_params__`.
- **Remains:** An enum's `_add_value_alias_` was not examined.
- **Tests:** `functions_of_recent_python_versions` in `tests/programs/task_state.txt`.
- **Cost:** None known.
