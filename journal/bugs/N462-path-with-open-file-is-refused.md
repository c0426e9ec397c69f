# N462: A `Path` subclass with an open text file is refused

## Found by

A model tester. It is a regression of the fix of N211; 0.4.0 doesn't have it.

## How it showed

A path that had cached its stream could not be sent.

## Cause

The trial pickle of an optional attribute accepted the file, which cloudpickle copies and the real pickler refuses.

## Fix

The trial refuses it too, so the attribute is omitted, as in 0.4.0.

## Test

`tests/regressions/serialization/path_with_open_file_is_refused.py`.

## Cost

None.
