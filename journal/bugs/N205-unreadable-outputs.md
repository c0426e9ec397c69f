# N205: Outputs of classes with hooks were unreadable

- **Found by:** a model tester.
- **Symptom:** A run completed, and each read raised, for a class with a forwarding `__getattr__`, an exception with a two-argument
  `__init__`, container subclasses with their own constructors, and hashed objects in each other's sets.
- **Cause:** Pickle calls a class's hooks on an empty instance. Only arguments and globals bypassed some of them.
- **Fix:** `instances.py` serves all picklers: it creates an instance through its native base class, and sets attributes and items
  directly. A hashed object gets its immutable attributes first. A class with its own pickling methods keeps them. An output of 0.4.0 that
  has this fault stays unreadable.
- **Tests:** `output_with_getattr_is_unreadable.py`; `hooks_do_not_run_again` in `tests/programs/value_fidelity.txt`.
- **Cost:** A few Python calls per instance of a class with such a hook. Not measured.
