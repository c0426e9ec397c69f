# N708: `bind` of many views that a global also has takes quadratic time

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** With a global `ROWS = list(BASE)` of 800 rows, binding `list(BASE)` took 9 s of CPU time, against 0.4 s for the rows of a copy.
- **Cause:** By reading, `reduce_global_view` compares each view of the argument with each global view of the same memory.
- **Test:** `tests/regressions/serialization/list_of_global_views_binds_quadratically.py`, an expected failure. It compares CPU times, so its mark is not strict.

## Still open

No fix was tried, since the result is right.
