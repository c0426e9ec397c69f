# N693: a keyed repeat left an overwritten array empty beside another array

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A graph overwrote one array and wrote a row of another in the same group. Its repeat reported success.

**Cause.** The first fix of N537 judged whole groups, because one variable may have only fill values.

**Fix.** Each array is judged by the birth time of its directory. This graph now raises `InvalidArgumentError`, since it also writes to
data that was kept.

**Tests.** `tests/regressions/dask_adapter/keyed_repeat_leaves_sibling_array_empty.py`.

**Cost.** One `statx` per array. Without birth times it remains a form of [N537](N537-keyed-repeat-of-overwrite-leaves-no-data.md).
