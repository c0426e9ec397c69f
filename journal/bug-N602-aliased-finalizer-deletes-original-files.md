# N602: an aliased `__del__` deletes the original's files

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** With `__del__ = close`, a task's copy of an object deletes the client's directory.
- **Cause:** `_check_deletion` recognizes a finalizer by the name of its code object.
- **Test:** `tests/regressions/state/aliased_finalizer_deletes_original_files.py`, an expected failure.

## Still open

No fix was tried. The guard could compare the frame's code with that of the class's `__del__`.
