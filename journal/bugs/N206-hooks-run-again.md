# N206: Each copy ran the user's constructor hooks again

- **Found by:** a model tester.
- **Symptom:** A reflectance of 0.5 was 5e-05, `Position(10, 20)` was `(100, 200)`, and two interned objects became one.
- **Cause:** As for N205. Subclasses of tuple, float, list and `OrderedDict`, and slots with `__setattr__`, ran their hooks in arguments
  and globals too.
- **Fix:** As for N205. An interned output still loads through `__new__` (N262).
- **Tests:** `copy_runs_constructor_hooks_again.py`; `hooks_do_not_run_again` in `tests/programs/value_fidelity.txt`.
- **Cost:** As for N205.
