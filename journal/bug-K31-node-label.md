# K31: A path from a cut or hashed `str(node)` was not refused

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** The task got a path made from the node's label.
- **Cause:** `submit` searches for the label's suffix.
- **Fix:** `str(node)` is a subclass whose slicing, splitting and `encode` raise `GraphError` in the user's code. Raising in `__str__` would
  break `print(node)`.
- **Remains:** A label that is first joined with other text, and then cut or hashed, is still missed.
- **Tests:** `task_differs_from_direct_call.py`, case `K31`.
- **Cost:** None known.
