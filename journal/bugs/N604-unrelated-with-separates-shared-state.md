# N604: an unrelated `with` statement separates shared state

- **Found by:** a model tester. 0.4.0 has it too, and the fix of N535 widens it.
- **Symptom:** A dict that two arguments share becomes two, if a helper of one's `__getstate__` has a statement such as `with open(path)`.
- **Cause:** Each `with` statement counts as a lock.
- **Test:** `tests/regressions/serialization/unrelated_with_separates_shared_state.py`, an expected failure.

## Given up

The attempt read from the bytecode what each `with` item calls, and took `open` and the context managers of packages such as `io` and
`warnings` as no lock. That fixed the test. But a catalog that calls `fcntl.flock` inside `with open(...)` then arrived torn while another
thread appended to it (N698), so it was undone. Taking the user's own `contextmanager` functions as no lock tore such a catalog too.
