# N358: `reuse=` fails when it recomputes an output of an unverified type

## Found by

A model tester, with a recorded history. 0.4.0 has it too; it is a form of N133.

## How it showed

After an edit of one reader of a nullable dataframe, a deterministic run failed with `DigestMismatch`.

## Cause

A completed run releases such outputs. The new run reused another reader's result, so the recomputed dataframe had to have the
same bytes.

## Fix

A commit records that its output is unverified. If a task that executes needs such a value and it is not stored, nothing that
derives from it is reused.

## Test

`tests/regressions/client/reuse_of_unverified_output_fails.py`.

## Cost

Those descendants execute again, also if the bytes would have been equal. `checkpoint=True` avoids that. Commits and references
have one more field.
