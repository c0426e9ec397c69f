# K23: A changed global of mutually recursive Numba functions was missed

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** The task used the new value, and the direct call the compiled one.
- **Cause:** A cycle cannot be compiled again for comparison, so it counted as unchanged.
- **Fix:** There the values in Numba's IR are compared with the present globals.
- **Tests:** `task_differs_from_direct_call.py`, case `K23`.
- **Cost:** None known.

## The remaining form

The whole cycle is now copied and compiled again. Its code depends on the function that was called first, so each one is tried, and any
equal result counts. A first version refused unchanged functions, because the labels of inlined code contain the ID of a compilation.
The tests are the case K23 of `partly_fixed_state_differs.py`, and `unchanged_cycle_of_numba_functions` in `tests/programs/task_state.txt`.
The first `bind` of a called cycle that reads a global array compiles it once or more per function and signature. Not measured.
