# N553: An unrelated `set_state` turns off the check of generators across runs

## Found by

A model tester. The fix of N542 widened this form of N92; 0.4.0 has no such check.

## How it showed

Replicates from one `RandomState` were equal without an error, because a helper called `Progress().set_state(...)`.

## Cause

Seeding a generator to its previous state leaves no trace, so the check looks for seeding methods by name, and cannot know their owner.

## Given up

Built, as the first fix of N92: a search of only the code on the stack. It refuses these replicates, but also a right sweep that seeds its
generator in a helper (N542), which 0.4.0 ran. It also has this bug if the unrelated call is on the stack.

Also built: a trace in the generator instead of the search. After a submission it changed the low 31 bits of the first word of a Mersenne Twister's state,
which affect no draw, so a later `seed` or `set_state` was visible. That refused these replicates and ran the sweep of N610. But it broke two right programs:
`getstate()` differed from the state saved before `submit`, and the repeat of a submission with one `RandomState` and one idempotency key raised `IdempotencyKeyError`.

The fix of N610 lets the search reach more code, so an unrelated call in a hook or in a function-level import has this effect too.

## Test

`tests/regressions/serialization/unrelated_helper_disables_generator_check.py`, an expected failure.

## Since 0.6.0

The search is removed: a generator that an earlier run sent in the same state is [always shared](../refusing-heuristics.md#generators-across-runs).
