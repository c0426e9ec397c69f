# N100: Extreme arguments raised built-in errors

- **Found by:** A model tester.
- **Symptom:** `10**400` as a timeout or time, `datetime.min`, a surrogate in `__name__` and a deep list in `submit_graph` raised no
  `CaravelError`.
- **Cause:** Conversions overflowed before or after validation.
- **Fix:** Times are refused, a huge timeout means no limit, derived names are escaped, and a keyed graph's recursion is reported.
- **Tests:** `invalid_arguments_raise_builtin_errors.py`.
- **Cost:** None.
