# N223: A function in a library option kept old globals

- **Found by:** A model tester.
- **Symptom:** `display.float_format` used the first bind's digit count.
- **Cause:** It was pickled once, and then compared by identity.
- **Fix:** Each `bind` pickles such a function again and compares the bytes.
- **Tests:** `option_callback_keeps_old_globals.py`.
- **Cost:** One pickle per callback and `bind`. Not measured.

## A later check

A model could not reproduce a stale value. A task that uses only another attribute of the callback's local module fails with `AttributeError`
instead.

Each function's state now includes the callbacks that name a local module, with the globals that they read. The tests are the case N223 of
`partly_fixed_context_differs.py`, and `option_callback_of_a_local_module` in `tests/programs/task_state.txt`. Each call of such a callback
resolves its name again. Not measured.
