# N535: an object arrived torn if a helper of its `__getstate__` took the lock

**Found by.** A model tester. It is a form of the regression N460; 0.4.0 doesn't have it.

**Symptom.** While another thread appended, each of 20 tasks got a list that contradicted its count.

**Cause.** Only the instance's attributes and the code of `__getstate__` itself were searched for a lock. So the live list was pickled in
place of the copy.

**Fix.** The search also covers the methods, properties, decorators and user's functions that `__getstate__` names, transitively.

**Tests.** `tests/regressions/serialization/state_copied_by_locked_helper_is_torn.py`.

**Cost.** One search per class. An object whose helper has any `with` statement (see N604) no longer shares that
container with another argument, as in 0.4.0.

**Limits.** A lock that a method of another object takes is not found, unless the instance holds that lock.
