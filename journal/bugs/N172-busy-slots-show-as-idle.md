# N172: Busy slots showed as idle

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

With 240 tasks of 0.25 s on six workers of one slot, the cluster page showed 0 of 6.

## Cause

A busy worker sends its heartbeat with a commit, which is exactly when the slot is between two tasks.

## Fix

Such a heartbeat also counts the slots of the tasks whose commits are unanswered. The worker corrects the report once it has no
run.

## Test

`test_slots_of_workers_with_short_tasks_show_as_busy`.

## Cost

One counter per state change of a task. Not measured.
