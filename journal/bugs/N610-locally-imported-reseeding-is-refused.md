# N610: Some sweeps that seed their generator again were refused

## Found by

A model tester. It is a regression of the fix of N92, and a form of N542; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

`SharedGeneratorError`, if the seeding code is imported inside a function, is in a list of hooks, or is a stored bound method.

## Cause

Seeding a generator to its previous state leaves no trace, and the search for seeding calls followed only global names.

## Fix

The search also follows a function's own imports, the callers' local variables, closures, defaults, containers, `partial` objects and the
attributes of the user's objects. A bound seeding method of a generator counts as a call. The search stops at the first name that fits.

## Given up

The search skips containers of over 256 items, and reads at most 4,096 members from globals and as many from local variables. Seeding by a library's
function, or by code that only a library's object or another thread holds, is still not found. That draw is refused, and a new generator for each run avoids it.
Built for those forms: a trace in unused bits of the generator's state, which needs no search. It broke the repeat of a submission with an idempotency key
([N553](N553-unrelated-helper-disables-generator-check.md)).

## Test

`tests/regressions/serialization/locally_imported_reseeding_is_refused.py` and `test_only_a_call_of_seed_exempts_a_sent_generator`, whose case with `methodcaller` is an expected failure.

## Cost

More code is reachable, so an unrelated seeding call turns the check off in more programs ([N553](N553-unrelated-helper-disables-generator-check.md)).
Before Python 3.13, a caller's frame retains its deleted local variables until it returns or submits again, if the search has read them.
The search runs only for a generator that is sent again. It took 7 ms where it reached its limits and found nothing.

## Since 0.6.0

Such a sweep is [refused by rule](../refusing-heuristics.md#generators-across-runs), and its tests are removed.
