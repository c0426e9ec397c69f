# N215: An equal tensor argument was never reused

- **Found by:** A model tester.
- **Symptom:** `reuse=` executed the task again.
- **Cause:** PyTorch's own pickle has the storage's address.
- **Fix:** As in N189.
- **Tests:** `torch_argument_is_never_reused.py`.
- **Cost:** None known.
