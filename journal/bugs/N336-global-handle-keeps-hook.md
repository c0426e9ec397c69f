# N336: A global handle did not remove the hook of an argument

- **Found by:** A model tester. It was a regression of the fix of N187, since 0.4.0 sent no hooks of tensors.
- **Symptom:** After `HANDLE.remove()`, the task's gradient was still 0.
- **Cause:** A `RemovableHandle` holds its dict of hooks weakly, so the state's snapshot lacked it, and the argument's dict was not linked.
- **Fix:** The snapshot follows that reference. This also covers the hooks of modules.
- **Tests:** `partly_fixed_state_of_tensor_views.py`.
- **Cost:** One comparison of a class name per object in a snapshot. Not measured.
