# N316: A tensor whose gradient hook cannot be pickled is refused, although no task runs it

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result. This bug is open.

## How it showed

A model had a hook that logs its gradients to a file. Passing it to a task that only predicts raised `SerializationError`, which
does not mention the hook. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

The fix of N187 pickles every hook with its tensor. A hook that cannot be pickled could be replaced by one that raises when
`backward()` reaches it, as `refuse_gradient` does.

## Test

`tests/regressions/client/torch_unused_hook_refuses_argument.py`, an expected failure.
