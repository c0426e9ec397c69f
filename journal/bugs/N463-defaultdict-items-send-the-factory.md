# N463: The `items()` of a `defaultdict` are sent with its factory

## Found by

A model tester. It is a regression of the fix that keeps views attached; 0.4.0 doesn't have it.

## How it showed

A connection in the factory's closure failed the run.

## Cause

The view was pickled with its whole mapping.

## Fix

It stays attached only if the factory is a class or None.

## Test

`tests/regressions/serialization/defaultdict_items_send_the_factory.py`.

## Cost

Other such views are detached copies, as in 0.4.0.
