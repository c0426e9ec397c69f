# N579: a change of `gc.callbacks` in the user's source disables the guard of cyclic copies

- **Found by:** CI, when the first test of N578 changed `gc.callbacks` in a test module. A model traced it. 0.4.0 guards no finalizer, so it has the bug too.
- **Symptom:** The `__del__` of a copy with a reference cycle deletes the original's files.
- **Cause:** By reading, the list is sent as a changed library object, so a task's list lacks the callback of its own process's guard.
- **Test:** `tests/regressions/serialization/collector_callback_disables_deletion_guard.py`, an expected failure. The test of N578 now runs in a subprocess.

## Still open

No fix was built, for lack of time. `gc.callbacks` could be excluded from the changes that are sent.

## Since 0.6.0

New runs [refuse such objects](../refusing-heuristics.md). The bug remains in runs that 0.5.0 saved, which its test now imitates.
