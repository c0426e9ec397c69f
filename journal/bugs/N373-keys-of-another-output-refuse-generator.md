# N373: The keys of an unrelated output make a generator count as shared

## Found by

A model tester. It is a regression of the fix of N93; 0.4.0 doesn't have it.

## How it showed

A task that alone held a generator got `SharedGeneratorError`.

## Cause

The item tasks had one set of keys for all outputs, and one slice made it stand for all items.

## Fix

Each output has its own list. An item task does not know which is its own, so it marks a generator only if every list with its key
shares it.

## Test

`tests/regressions/serialization/keys_of_another_output_refuse_generator.py`.

## Cost

Some shared generators are missed if another output has the same key.
