# N379: Another user cannot read a shared tensor with a gradient

## Found by

A model tester. It is a regression of the fix of K65; 0.4.0 doesn't have it.

## How it showed

A tensor with a gradient or a `grad_fn`, a sparse one and a `uint16` one were refused.

## Cause

Their builders are not listed. That of a gradient also registers hooks, so it needs a guard.

## Still open

No fix has been tried. The error names the owner, and `detach()` avoids the common form.

## Test

`tests/regressions/guards/shared_tensor_is_refused.py`, an expected failure.
