# N175: A failed action left a stale error

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

After a Cancel in an outage, the page kept saying that the cluster is unavailable, and not whether the run was cancelled.

## Cause

The action showed the text that is meant for pollers, and nothing cleared it.

## Fix

The notice names the action and its time. The server says that nothing was done if it failed to find the run, and otherwise that
the action may still take effect. The notice goes when the run's action changes.

## Test

`test_action_in_an_outage_says_that_nothing_was_done`.

## Cost

None.
