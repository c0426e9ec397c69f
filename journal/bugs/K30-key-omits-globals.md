# K30: An idempotency key does not compare globals, variables or the bodies of named functions

## Found by

Known before this release, and stated in docs/api.md. A model reviewed it.

## How it showed

A program that changes only a global gets its first run again.

## Cause

The fingerprint covers the structure of a graph and its literals.

## Given up

Built: the fingerprint also had the code of each function of the user, and the globals that it names. A job with another `RATE` was then
refused, as it should be. But so was the restart of an unchanged job whose task prints the global `STARTED_AT = time.time()`, and that of a
job with another log text. Both find their run today and on 0.4.0.

A key exists so that a restarted job finds its run. Such a job commonly has globals and variables that differ at each start, such
as a start time, a logger's file, a temporary directory or a scheduler's attempt number, and it may have been redeployed with a
corrected function. The programs of the docs rely on this: comparing those would refuse their true repeats, after the first run's
side effects have happened. The two cases look alike to the client, so no rule accepts one and refuses the other. A value that
must count belongs in an argument or in the key.

## Test

The case K30 of `tests/regressions/client/earlier_run_replaces_new_computation.py`, an expected failure.
