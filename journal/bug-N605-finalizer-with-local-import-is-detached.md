# N605: a finalizer that writes through a local name is detached

- **Found by:** a model tester. It is a regression that remains after the fix of N520; 0.4.0 is right.
- **Symptom:** A returned object's `weakref.finalize` copies a staged file and then removes it. If the function imports `copyfile` itself, or takes it as a default, the file is never published.
- **Cause:** `_iterate_callees` ignores callees that are local or closure variables, so the finalizer counts as one that only deletes.
- **Test:** `tests/regressions/state/finalizer_with_local_import_is_detached.py`, an expected failure.

## Still open

No fix was tried. An unresolved callee could count as one that may write.
