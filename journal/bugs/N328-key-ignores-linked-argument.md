# N328: A key takes two arguments as equal if the function's state also holds them

## Found by

A model tester. 0.4.0 has it too.

## How it showed

With one key, `f.bind(Sentinel.DEFAULT)` returned the run of `f.bind(Landsat.DEFAULT)`. So did a view of a global array with other
values.

## Cause

Such an argument is sent as an index into the function's state, and the fingerprint hashed that index.

## Fix

The fingerprint loads such an argument with the client's own objects for those indices. An object with hooks, of which the
argument has only a path, counts by that path. Keeping a second, unlinked copy of each argument was rejected, because every `bind`
of a view would then hold its bytes.

## Test

`tests/regressions/client/idempotency_key_ignores_class_constant.py`.

## Cost

A keyed submission searches each argument's pickle for three names. Not measured. The linked object is compared as it is at
`submit`, not at `bind`.
