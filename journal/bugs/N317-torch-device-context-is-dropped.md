# N317: `with torch.device(...)` around `bind` does not reach the task

## Found by

A model tester. 0.4.0 has it too.

## How it showed

A task that was bound under `with torch.device("meta")` created its tensors on the CPU, without an error. EXC22 admits such a
loss. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

`read_torch_options` lacks the default device, and the check of configuration calls matches only `set_default_device` by its name.

## Fix

The context has the device of the innermost `with torch.device(...)`, which the executor enters around the call.

## Cost

One read of PyTorch's mode stack per `bind`. Not measured.

## Test

`tests/regressions/serialization/torch_device_context_is_dropped.py`, and `partly_fixed_state_of_tensor_views.py`.
