# N315: Under `autocast`, a task computes other gradients than the direct call

## Found by

A model tester. 0.4.0 dropped the mode altogether (N191), so this is a gap in that fix. This bug is open.

## How it showed

A task that uses one layer 300 times, bound under `torch.autocast("cpu")`, returned a gradient of 300 where the direct call gives
256, without an error. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

`write_torch_options` disables the cache of casts. With the cache, the gradients of a weight's uses add up in `bfloat16`, and
without it in `float32`. The client's `cache_enabled` should be sent, and `torch.clear_autocast_cache()` called after each task.

## Test

`tests/regressions/client/torch_autocast_changes_gradients.py`, an expected failure.
