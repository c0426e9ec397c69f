# N643: The client crashed after it had dropped a task that held a model

- **Found by:** A model tester. It is a regression; 0.4.0 doesn't have it.
- **Symptom:** A full garbage collection ended the client with SIGSEGV.
- **Cause:** A storage's `PickleBuffer` exported a `memoryview`, and a monitor inside a reference cycle kept it. CPython's collector can clear
  such a view before its export ends (gh-77894).
- **Fix:** The `PickleBuffer` wraps the ctypes array. That of a NumPy array now wraps the array too, although no crash was seen there.
- **Test:** `tests/regressions/serialization/torch_closure_over_model_crashes_client.py`.
- **Cost:** None.
