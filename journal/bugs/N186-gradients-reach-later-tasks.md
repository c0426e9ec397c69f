# N186: `backward()` left gradients for later tasks

- **Found by:** A model tester.
- **Symptom:** Three runs on a global model gave gradients of 1, 2 and 3.
- **Cause:** A native object is compared by its pickle, and PyTorch's omits `.grad` and hooks.
- **Fix:** Change detection uses the reduction of `tensors.py`, and follows the gradient and the hooks.
- **Tests:** `torch_gradients_reach_later_tasks.py`.
- **Cost:** A task that calls `backward()` on a global model makes the next one load it again. Not measured.

## Given up

Native state that a pickle omits, such as a Shapely geometry's preparation, lies behind pointers that no general check can follow. The only
general remedy is to load the state again for every task, and that was tried. 100 tasks on 2,000 global polygons took 4.7 s instead of 0.12 s,
and the time grows with the size of the globals. The case N186 of `partly_fixed_state_differs.py` is an expected failure.
