# N312: A model whose `.data` was replaced after `backward()` cannot be loaded

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

After training, a script pruned a layer with `weight.data = weight.data[:2]`. A task that only predicts failed with "cannot load
the function: attempting to assign a gradient of size [3, 4]". `weight.data = weight.data.half()` and a cast to `int8` fail alike,
also as arguments. It breaks P2 and VAL1 (a task equals the direct call).

## Cause

The fix of N187 sends `.grad`, and `set_autograd_state` assigns it through the setter, which checks shape and dtype. An assignment
to `.data` makes no such check, so a valid tensor can have a gradient that the setter refuses.

## Fix

If the gradient's shape or dtype differs, `_set_gradient` assigns it while `.data` is an uninitialized tensor that matches it,
and then restores `.data`.

## Cost

One temporary allocation for such a tensor. Not measured.

## Test

`tests/regressions/serialization/torch_stale_gradient_fails_load.py`.
