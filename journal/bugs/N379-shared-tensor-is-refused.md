# N379: Another user cannot read a shared tensor with a gradient

## Found by

A model tester. It is a regression of the fix of K65; 0.4.0 doesn't have it.

## How it showed

A tensor with a gradient or a `grad_fn`, a sparse one and a `uint16` one were refused.

## Cause

Their builders are not listed. That of a gradient also registers hooks, so it needs a guard.

## Fix

The builder of `uint16` and the layouts are listed. `restricted/torch_guards.py` lets a pickle set a tensor's gradient, and no hook but
Caravel's own `refuse_gradient`. It builds a sparse tensor with `check_invariants=True`, which PyTorch's builder turns off.

## Test

`tests/regressions/serialization/shared_tensor_is_refused.py`, `build_torch_values` and `test_tensor_gets_no_hook_or_invalid_index`.

## Cost

One pass over the indices of an untrusted user's sparse tensor. Not measured.
