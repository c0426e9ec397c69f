# N550: Under Landlock, the staging file keeps a mode that a task has widened

## Found by

A model tester. 0.4.0 has it too. A model wrote the fix.

## How it showed

After a task's `chmod -R a+rX` on the cluster directory, `.cluster.toml.staging`, which has the secret, stayed readable for all accounts.

## Cause

The nodes restored the modes of only the hidden paths. That file is not listed among them if its directory is hidden.

## Fix

Its mode is always guarded. It is exposed for a moment, as in K63.

## Test

`test_permissions_of_secrets_are_restored`.

## Cost

One more inotify watch.
