# N610: Some sweeps that seed their generator again are still refused

## Found by

A model tester. It is a regression of the fix of N92, and a form of N542; 0.4.0 doesn't have it. This bug is open.

## How it showed

`SharedGeneratorError`, if the seeding code is imported inside a function, is in a list of hooks, or is a stored bound method.

## Cause

Seeding a generator to its previous state leaves no trace, and the search for seeding calls follows only global names.

## Still open

There was no time for a fix. Undoing the check would bring back equal replicates without an error, which is worse. A new generator for each
run avoids the refusal.

## Test

`tests/regressions/guards/locally_imported_reseeding_is_refused.py`, an expected failure.
