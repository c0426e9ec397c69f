# N223: A function in a library option kept old globals

- **Found by:** A model tester.
- **Symptom:** `display.float_format` used the first bind's digit count.
- **Cause:** It was pickled once, and then compared by identity.
- **Fix:** Each `bind` pickles such a function again and compares the bytes.
- **Remains:** A callback from a local module pickles by name, so its module's changed globals are not sent for it.
- **Tests:** `option_callback_keeps_old_globals.py`.
- **Cost:** One pickle per callback and `bind`. Not measured.

## A later check

A model could not reproduce a stale value. A task that uses only another attribute of the callback's local module fails with `AttributeError`
instead. That form is open, and `tests/regressions/known/partly_fixed_context_differs.py` shows it.
