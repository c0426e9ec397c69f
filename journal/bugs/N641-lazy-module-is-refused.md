# N641: A model with an uninitialized lazy layer was refused

- **Found by:** A model tester. It is a regression; 0.4.0 doesn't have it.
- **Symptom:** A model with a `LazyLinear` that had not been called could not be sent.
- **Cause:** `find_storage` caught only `RuntimeError`, and an `UninitializedParameter` raises `ValueError`.
- **Fix:** Such a parameter has no storage.
- **Test:** `tests/regressions/serialization/torch_lazy_module_is_refused.py`.
- **Cost:** None.
