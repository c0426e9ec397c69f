# N188: Tensors on one storage became separate copies

- **Found by:** A model tester.
- **Symptom:** A write to `IMAGE[0]` did not reach `IMAGE`.
- **Cause:** Each tensor was stored with its own storage.
- **Fix:** Within the globals, one argument or one output, a storage in which tensors may overlap is stored once.
- **Remains:** Views in two arguments, or in an argument and a global, are still separate.
- **Tests:** `torch_views_become_copies.py`.
- **Cost:** Such a value is pickled twice, and overlapping slices bring their whole base. Not measured.
