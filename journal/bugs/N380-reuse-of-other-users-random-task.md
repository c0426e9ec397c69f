# N380: `reuse=` of another user's run fails when it recomputes a random task

## Found by

A model tester. 0.4.0 has it too.

## How it showed

After an edit of one reader of a random task, the run failed with `DigestMismatch`.

## Cause

Another user does not get the seed, so the recomputation drew other numbers than those behind a reused result.

## Fix

For such a reader the output counts as unverified, so nothing that derives from it is reused if it is needed (N358).

## Test

`tests/regressions/client/reuse_of_other_users_random_task_fails.py`.

## Cost

Those descendants execute again.
