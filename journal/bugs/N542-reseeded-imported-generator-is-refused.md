# N542: A sweep that seeds an imported generator again is refused

## Found by

A model tester. It is a regression of the fix of N372; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

`RNG.seed(0)` before each `submit` still gave `SharedGeneratorError` if `RNG` was imported, and so did `model.random.seed(0)`,
or a helper function that had returned.

## Cause

A call was recognized by its opcode, and CPython uses another one for an imported name. Any owner named `random` counted as the module.
Only the code on the stack was searched.

## Fix

An attribute is called if a call starts at the same source position. An owner is skipped only if it resolves, from the frame's globals,
to the module `random`, `numpy.random` or `torch`. An owner that cannot be resolved turns the check off, as it was in 0.4.0.
The search also covers the user's functions and classes that the stack's code names, also through each other.

## Test

`tests/regressions/serialization/reseeded_imported_generator_is_refused.py` and `test_only_a_call_of_seed_exempts_a_sent_generator`.

## Cost

After a function's own `import random`, its `random.seed(0)` turns the check across runs off, and so does a reachable call that
seeds another generator of that kind. The search runs only for a generator that is sent again; not measured. A library function that seeds
the user's generator to its previous state is not found, so that draw is still refused.

## Since 0.6.0

Such a sweep is [refused by rule](../refusing-heuristics.md#generators-across-runs), and its tests are removed.
