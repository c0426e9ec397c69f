# N52: A redefined subclass ran an old base class

- **Found by:** a model tester.
- **Symptom:** From the 18th edit of a notebook cell, tasks executed an earlier version of the base class.
- **Cause:** The client gives the token of a collected class to the next equal one, and the executor kept its class of that token, with its
  old bases.
- **Fix:** `copy_class` also takes a digest of the bases' and the metaclass's tokens, the slots and the data of enum members. Each
  function's state assigns its own classes to their tokens while it is active. The token's formula is unchanged, since readers match their
  own classes by it.
- **Tests:** `redefined_subclass_runs_an_old_base_class.py`.
- **Cost:** One small digest per class and capture. Not measured.
