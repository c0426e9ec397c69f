# N170: A repeated click acted on the next run

## Found by

A model tester with a browser, on 0.4.0. A model wrote the fix.

## How it showed

Two clicks on "Retry run", 150 to 400 ms apart, also retried the new run in 8 of 15 tries, or offered to cancel it.

## Cause

The page moved to the retry, whose button has the same position. The idempotency key protects only one page. An update also turned
a Cancel button into a Retry button in place.

## Fix

Each new button is disabled for its first second. A button is replaced when its action changes, and stays disabled after its
action has succeeded.

## Test

`test_repeated_click_retries_once`, in Chromium.

## Cost

A button works one second after it appears.
