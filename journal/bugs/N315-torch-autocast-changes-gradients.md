# N315: Under `autocast`, a task computes other gradients than the direct call

## Found by

A model tester. 0.4.0 dropped the mode altogether (N191), so this is a gap in that fix.

## How it showed

A task that uses one layer 300 times, bound under `torch.autocast("cpu")`, returned a gradient of 300 where the direct call gives
256, without an error. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

`write_torch_options` disables the cache of casts. With the cache, the gradients of a weight's uses add up in `bfloat16`, and
without it in `float32`.

## Fix

The context has the client's `cache_enabled`. The executor raises the nesting level of `autocast` for the call, so that a block inside
the task keeps the cache, and clears the cache afterwards. Casts that the client cached before `bind` are not sent.

## Cost

None. Weights are cast once per task again.

## Test

`tests/regressions/serialization/torch_autocast_changes_gradients.py`.
