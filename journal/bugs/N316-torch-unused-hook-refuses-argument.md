# N316: A tensor whose gradient hook cannot be pickled is refused, although no task runs it

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

A model had a hook that logs its gradients to a file. Passing it to a task that only predicts raised `SerializationError`, which
does not mention the hook. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

The fix of N187 pickles every hook with its tensor.

## Fix

`HookFilter` pickles each hook as a trial, and replaces one that fails with `refuse_hook`, which raises when `backward()` reaches it.
This holds for arguments, globals and outputs. A first attempt left globals to the search for resources, which does not reach hooks.
Change detection now compares a hook's identity: with an unpicklable hook it had no fingerprint, and would have missed the tensor's changes.

## Cost

Each hook is pickled twice, without its tensors. Not measured.

## Test

`tests/regressions/serialization/torch_unused_hook_refuses_argument.py`, and `partly_fixed_state_of_tensor_views.py`.
