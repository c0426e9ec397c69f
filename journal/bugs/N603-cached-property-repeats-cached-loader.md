# N603: a cached property repeats a cached loader

- **Found by:** a model tester. It is a regression from the fix of N524.
- **Symptom:** A loader whose result holds a global with a cached `Path` property ran 20 times. On 0.4.0 it ran once.
- **Cause:** `has_filled_properties` takes each value outside `SCALAR_TYPES` as mutable.
- **Test:** `tests/regressions/executor/cached_property_repeats_cached_loader.py`, an expected failure.

## Given up

The attempt kept the result if the value was immutable at every depth, and stored that value in each task's global at its first hit. It was
undone: a property that depends on a task's own setting then had an earlier task's value (N694), and scalar properties made each task load
its globals again (N696). A repeated load is the lesser bug.

Only adding `Path` to the scalar types was rejected without a build. The next load computes the property again, so a loader that wrote a
file under `Path(tempfile.mkdtemp())` would return settings that name an empty directory. By the same reasoning, a scalar property whose
value differs at each computation has that fault today.
