# N186: `backward()` left gradients for later tasks

- **Found by:** A model tester.
- **Symptom:** Three runs on a global model gave gradients of 1, 2 and 3.
- **Cause:** A native object is compared by its pickle, and PyTorch's omits `.grad` and hooks.
- **Fix:** Change detection uses the reduction of `tensors.py`, and follows the gradient and the hooks.
- **Remains:** Other native state that an object's pickle omits is still invisible.
- **Tests:** `torch_gradients_reach_later_tasks.py`.
- **Cost:** A task that calls `backward()` on a global model makes the next one load it again. Not measured.
