# N188: Tensors on one storage became separate copies

- **Found by:** A model tester.
- **Symptom:** A write to `IMAGE[0]` did not reach `IMAGE`.
- **Cause:** Each tensor was stored with its own storage.
- **Fix:** Within the globals, one argument or one output, a storage in which tensors may overlap is stored once.
  A storage is also an object of the pickle and of the state's snapshot. So two arguments on one storage are pickled together, and an
  argument on a global's storage loads as a view of the task's own.
- **Tests:** `torch_views_become_copies.py` and `partly_fixed_state_of_tensor_views.py`.
- **Cost:** Such a value is pickled twice, and overlapping slices bring their whole base. A state to which an argument is linked
  has all its storages whole. The argument keeps a copy of its storage, without which an idempotency key could not be computed. Not measured.
