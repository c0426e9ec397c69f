# N79: A `memoryview` of numbers arrived as bytes

- **Found by:** a model tester.
- **Symptom:** The sum of `[1.5, 2.5]` was 379.
- **Cause:** cloudpickle reduces a view to `tobytes()`.
- **Fix:** A view of a whole array or buffer loads as a view of that object's copy. A partial one is copied with its format and shape. One
  whose format `memoryview.cast` lacks is refused.
- **Tests:** `typed_memoryview_becomes_bytes.py`; `views_and_weak_containers` in `tests/programs/value_fidelity.txt`.
- **Cost:** A view of bytes now arrives as a `memoryview`, as in a direct call, and no longer as `bytes`.
