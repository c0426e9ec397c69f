# N361: After two restarts, a replay accepts a refused submission and drops a confirmed run

## Found by

A model tester, with clean restarts only. The fix of N231 caused it; 0.4.0 doesn't have it.

## How it showed

Five or six of 30 completed keyed runs gave `RunNotFoundError`, and as many submissions that the store had refused executed.

A second script needed no full restart: one follower got an empty disk, and another was killed and later led. It passes with the fix too.

## Cause

A rollback of the history restores the references of a run that was deleted later. The replay then deletes that run again, but the
deletion is only in memory for up to 0.5 s, and the lookup of references ignored unwritten deletions for those restored rows. So
the replay kept a blob that the original had collected, and accepted a submission whose receipts had been stale. That run took the
key, and the confirmed one became its repeat.

The rollback's property test missed it, because it wrote each change before it compared the lookups.

## Fix

The lookup also omits the restored references of runs with an unwritten deletion. The other lookups that decide an entry, for the
state of a run and for a key, already read the unwritten changes.

## Test

`tests/regressions/client/restart_replays_refused_submission.py`. `tests/unit/test_history_rollback.py` now compares the lookups
both before and after a write.

## Cost

One more subquery per lookup, over the unwritten deletions. Not measured.
