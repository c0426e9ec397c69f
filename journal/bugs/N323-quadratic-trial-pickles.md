# N323: Counters that share a large attribute take quadratic time to send

## Found by

A model tester. It is a regression of the fix of N263; 0.4.0 doesn't have it.

## How it showed

2,000 instances of a `Counter` subclass that shared one dict took 53 s of client CPU, against 0.1 s.

## Cause

Each instance made a trial pickle of all its attributes, to decide whether they can be sent.

## Fix

The trial is per attribute value, and its result lasts for the enclosing `dump`. A cache that outlived the `dump` was rejected,
because an attribute can change or its `id` be reused.

## Test

`tests/regressions/serialization/counter_subclass_with_attribute_is_quadratic.py`.

## Cost

One context variable per `dump`. Not measured.
