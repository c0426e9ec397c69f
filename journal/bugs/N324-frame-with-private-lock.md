# N324: A dataframe with an unpicklable private attribute is refused

## Found by

A model tester. It is a regression of the fix that sends a dataframe's underscored attributes; 0.4.0 doesn't have it.

## How it showed

A `DataFrame` subclass with `self._lock` was refused as an argument, and failed as an output.

## Cause

pandas omits such attributes, and the fix sent all of them.

## Fix

An underscored attribute that cannot be pickled is omitted, as pandas does. The trial is that of N323.

## Test

`tests/regressions/serialization/frame_with_private_attribute_is_refused.py`.

## Cost

An underscored attribute of a dataframe is pickled twice.
