# N360: `iter_logs` repeats lines at a cancellation

## Found by

A model tester, with a recorded history. 0.4.0 has it too.

## How it showed

A running task's lines were yielded twice.

## Cause

While the leader read the running logs, the cancellation added the same text to the record, and the page had both.

## Fix

The page of a finished run has no running logs.

## Test

`tests/regressions/client/iter_logs_repeats_line_at_cancellation.py`.

## Cost

None.
