# N577: `bind` of an array with many global views takes quadratic time

- **Found by:** a model, from a timeout of the program `array_of_a_large_global_collection` on a busy machine. The guard is new in 0.5.0.
- **Symptom:** With `ROWS = list(BASE)` of 2,000 rows as a global, the program that passes `BASE` took 114 s.
- **Cause:** `guard_arguments` asked whether the argument is linked once for each row that it overlaps, and each answer searches all rows.
- **Fix:** It asks once for each region of the argument. There is no cost.
- **Test:** `test_base_of_many_global_views_is_tested_once` in `tests/unit/test_unlinked_memory.py` counts the searches.
