# N325: An interned output was loaded through a constructor with other parameters

- **Found by:** A model tester.
- **Symptom:** A returned singleton whose `__new__` takes an argument made `result` raise `TypeError`, and a cached `float` subclass was
  converted twice.
- **Cause:** An instance that its class holds took pickle's own reduction, which calls `__new__` with the instance's content.
- **Fix:** `load_interned` verifies what `__new__` returns. If it raises or has other content, the instance is created without it, and is
  then no longer the reader's own object. That call may leave an unused entry in the class's registry.
- **Tests:** `interned_outputs_with_other_arguments` in `tests/programs/shared_values.txt`.
- **Cost:** One comparison per load of such an instance. Not measured.
