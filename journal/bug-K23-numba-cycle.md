# K23: A changed global of mutually recursive Numba functions was missed

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** The task used the new value, and the direct call the compiled one.
- **Cause:** A cycle cannot be compiled again for comparison, so it counted as unchanged.
- **Fix:** There the values in Numba's IR are compared with the present globals.
- **Remains:** An array that changed in place, and a module's attribute, are not in the IR.
- **Tests:** `task_differs_from_direct_call.py`, case `K23`.
- **Cost:** None known.
