# N553: An unrelated `set_state` turns off the check of generators across runs

## Found by

A model tester. The fix of N542 widened this form of N92; 0.4.0 has no such check. This bug is open.

## How it showed

Replicates from one `RandomState` were equal without an error, because a helper called `Progress().set_state(...)`.

## Cause

Seeding a generator to its previous state leaves no trace, so the check looks for seeding methods by name, and cannot know their owner.

## Given up

Built, as the first fix of N92: a search of only the code on the stack. It refuses these replicates, but also a right sweep that seeds its
generator in a helper (N542), which 0.4.0 ran. It also has this bug if the unrelated call is on the stack.

## Test

`tests/regressions/guards/unrelated_helper_disables_generator_check.py`, an expected failure.
