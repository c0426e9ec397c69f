# N525: The trial pickle of an optional attribute disagreed with the real pickler

**Found by.** A model tester. 0.4.0 has the omission too; the refusal is a regression.

**Symptom.** An attribute of a `Path` subclass was silently omitted if a method of its class used a global lock. A path that had cached a writable memory map was refused.

**Cause.** `is_picklable` used plain cloudpickle, which pickles the globals of a script's code and accepts a memory map.

**Fix.** In an argument or a function's state, the trial does not enter the user's classes or the globals of the user's functions, which are sent separately.
It rejects a writable memory map. An output with such a subclass is no longer a verified type, since its attributes may hold a timestamp.

**Tests.** `tests/regressions/executor/path_attribute_trial_differs_from_pickler.py`, and `test_path_with_attributes_is_not_verified`.

**Cost.** Those outputs are stored until their run completes. Not measured.
