# N189: A `uint16` tensor failed as an argument

- **Found by:** A model tester.
- **Symptom:** The task failed with "'UntypedStorage' has no attribute 'dtype'".
- **Cause:** Arguments used PyTorch's own pickle, which it cannot load for that dtype.
- **Fix:** Arguments use `TensorReducer`.
- **Tests:** `torch_uint16_argument_fails.py`.
- **Cost:** None known.
