# N93: One generator in several items of an output repeats its draws

## Found by

A model tester, on 0.4.0. This bug is open, and no fix has been tried.

## How it showed

Tasks that took different items of one output drew the same numbers.

## Cause

Each item is the output of a task of its own, with one reader, so none counts as shared.

## Options

Let an item inherit its parent's sharing if the parent holds that generator more than once.

## Test

`tests/regressions/client/generator_in_several_items_is_not_refused.py`, an expected failure.
