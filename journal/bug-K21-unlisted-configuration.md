# K21: Some configuration calls were dropped silently

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** `mimetypes.init`, and a call through a variable or a callback, had no effect in tasks.
- **Cause:** The check matched only direct calls by name.
- **Fix:** `mimetypes.init` is sent. A function named like a command is refused also inside a list or tuple, or as the function of `map`.
- **Remains:** A call whose name suggests no configuration is still not detected. That would need the state of each package from before the
  user's first statement.
- **Tests:** `task_differs_from_direct_call.py`, cases `K21_*`.
- **Cost:** None known.
