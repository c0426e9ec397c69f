# N605: a finalizer that writes through a local name is detached

- **Found by:** a model tester. It is a regression that remains after the fix of N520; 0.4.0 is right.
- **Symptom:** A returned object's `weakref.finalize` copies a staged file and then removes it. If the function imports `copyfile` itself, or takes it as a default, the file is never published.
- **Cause:** `_iterate_callees` ignores callees that are local or closure variables, so the finalizer counts as one that only deletes.
- **Test:** `tests/regressions/serialization/finalizer_with_local_import_is_detached.py`, and `test_finalizer_with_an_indirect_writer_runs`.

## Fix

Every call now contributes a name. A call of anything but a method pushes a NULL that has the source position of its callee. Defaults and
closure variables are resolved to their values, a local variable counts by its name, and any other callee may write. 20 forms gave the expected
answer on Python 3.11 to 3.14.

The first version also counted the NULL that Python 3.14 pushes for missing keyword arguments, and the finalizer's own nested functions. Both
would have removed the guard from finalizers that only delete.

## Cost

A finalizer that deletes through a callee that cannot be named, such as `self.hooks[0]()`, counts as writing, so N208 applies to it.
