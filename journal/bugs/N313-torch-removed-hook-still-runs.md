# N313: A tensor's hook still runs after the task has removed it

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result. It dropped all hooks.

## How it showed

A hook froze a parameter. A task called `handle.remove()` and then `backward()`, and got a gradient of zeros without an error. It
breaks P2 and VAL1 (a task equals the direct call).

## Cause

The fix of N187 sends the hooks as a list and registers them again, in a new dict and under new keys. The copy of the
`RemovableHandle` refers to a separate copy of the old dict, so `remove` has no effect on the tensor. Sending the dicts
`_backward_hooks` and `_post_accumulate_grad_hooks` themselves would keep that link.

## Fix

A dict of hooks to which a live handle refers is sent itself, and assigned to the loaded tensor. Loading raises
`RemovableHandle.next_id` above its keys. Other hooks are still sent as a list.

## Cost

The keys come from a counter of the process, so the bytes of a tensor with a live handle depend on how many hooks that process
has registered before. Not measured.

## Test

`tests/regressions/serialization/torch_removed_hook_still_runs.py`.
