# N179: The test of private runs depended on the order of tests

## Found by

A model's run of `.ci/run` on 0.4.0, at a load average of 60 to 80. A model wrote the fix.

## How it showed

`test_every_request_for_a_private_run_is_denied` found a listed run with a failure or functions.

## Cause

It listed all runs of one owner on the shared cluster. Two other tests submit shared runs as that owner, and work stealing can run
them first. It was no leak: `redact_run_info` builds a private run's entry from listed fields, and only `is_shared`, the owner's
name or a role selects the other branch.

## Fix

Each test has its own owner. The assertions are unchanged.

## Test

That test, run after `test_shared_run_and_its_retry_are_readable_but_not_changeable`.

## Cost

None.
