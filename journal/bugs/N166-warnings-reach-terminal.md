# N166: A task's warning reached the terminal unescaped

## Found by

A model tester, with `tests/regressions/client/task_warning_reaches_terminal_unescaped.py` on 0.4.0. A model wrote the fix.

## How it showed

`caravel result` wrote a warning's control codes. A printed line with `line_number` 10**30 made `result()` raise `OverflowError`
for good.

## Cause

Fields from a task's log went to `warnings.warn_explicit` unchecked.

## Fix

The message and the file name are escaped. A line whose number does not fit a C `int` is no warning, like any other malformed
line.

## Test

The script above.

## Cost

None.
