# N542: A sweep that seeds an imported generator again is refused

## Found by

A model tester. It is a regression of the fix of N372; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

`RNG.seed(0)` before each `submit` still gave `SharedGeneratorError` if `RNG` was imported, and so did `model.random.seed(0)`.

## Cause

A call was recognized by its opcode, and CPython uses another one for an imported name. Any owner named `random` counted as the module.

## Fix

An attribute is called if a call starts at the same source position. An owner is skipped only if it resolves, from the frame's globals,
to the module `random`, `numpy.random` or `torch`. An owner that cannot be resolved turns the check off, as it was in 0.4.0.

## Test

`tests/regressions/guards/reseeded_imported_generator_is_refused.py` and `test_only_a_call_of_seed_exempts_a_sent_generator`.

## Cost

After a function's own `import random`, its `random.seed(0)` turns the check across runs off.
