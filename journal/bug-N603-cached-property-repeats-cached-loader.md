# N603: a cached property repeats a cached loader

- **Found by:** a model tester. It is a regression from the fix of N524.
- **Symptom:** A loader whose result holds a global with a cached `Path` property ran 20 times. On 0.4.0 it ran once.
- **Cause:** `has_filled_properties` takes each value outside `SCALAR_TYPES` as mutable.
- **Test:** `tests/regressions/executor_state/cached_property_repeats_cached_loader.py`, an expected failure.

## Still open

No fix was tried.
