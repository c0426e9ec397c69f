# K21: Some configuration calls were dropped silently

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** `mimetypes.init`, and a call through a variable or a callback, had no effect in tasks.
- **Cause:** The check matched only direct calls by name.
- **Fix:** `mimetypes.init` is sent. A function named like a command is refused also inside a list or tuple, or as the function of `map`.
- **Tests:** `task_differs_from_direct_call.py`, cases `K21_*`.
- **Cost:** None known.

## Given up

A call whose name suggests no configuration is not detected. Its effect may be in native memory, and no state from before the user's first
statement exists for a comparison. Refusing every call that is made for its effect was tried. It refused a script that calls `numpy.save` before
a task reads that file. The case K21 of `partly_fixed_context_differs.py` is an expected failure.
