# N168: The worker list showed a private run's exception class

## Found by

A model tester, with `tests/regressions/store/worker_list_shows_private_error_type.py` on 0.4.0. A model wrote the fix.

## How it showed

`caravel nodes` showed every user the class name of another user's error.

## Cause

`ListWorkers` was not redacted.

## Fix

Only admins get the text. It is redacted in the reply, since the text is part of the replicated state.

## Test

The script above.

## Cost

An owner no longer sees that text either. `list_tasks` has their task's last error.
