# N642: A tensor's slice in an argument was sent with its whole base

- **Found by:** A model tester. 0.4.0 has it too.
- **Symptom:** `map` over the 48 rows of a tensor kept and uploaded 48 copies of that tensor.
- **Cause:** An argument sent every storage whole, so that another argument or a global could be linked to it.
- **Fix:** A contiguous slice is sent alone, and its argument still counts as holding the base's storage. The base is sent only if
  two tensors of the call overlap in it, or if the argument is linked to a global or to an array's memory.
- **Tests:** `tests/regressions/serialization/torch_tensor_slice_argument_sends_its_base.py`, and the cases N642 of `partly_fixed_state_of_tensor_views.py`.
- **Cost:** An argument with overlapping slices is pickled twice. Not measured.
- **Limits:** A slice that is not contiguous still brings its base, since a compact copy behaves differently (N706).
