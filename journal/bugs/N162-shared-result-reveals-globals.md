# N162: A shared result revealed the globals of its class's methods

## Found by

A model tester, on 0.4.0. A model wrote the fix.

## How it showed

A reader's `caravel result --output` had a password that a method of a task-defined class mentions.

## Cause

An output holds such a class by value, with the globals that it reaches. Only the definitions in a run's metadata were withheld.

## Fix

The pickler notes when it copies a function of the user's with a global other than a module, a class or an installed function. The
commit and the output's reference carry that as `has_globals`. For anyone but the owner and admins, the leader removes the data and
issues no token. Their `result` and `get_output` raise `PermissionDeniedError`, and `reuse=` executes the task again.

The restricted loading of K65 alone made the script pass, but is no fix: the reader decides whom to trust, and had the bytes. The
script now sets `CARAVEL_TRUSTED_USERS`. Storing the definitions apart from the data would have changed the bytes of outputs, and
the reader's methods would have lacked their globals anyway.

## Test

`tests/regressions/serialization/shared_result_reveals_method_globals.py`, and `test_globals_in_an_output_are_not_shared`.

## Cost

One byte in each commit and reference. Other users lose such outputs also if the globals are harmless. Time was not measured.

## Limits

Outputs of 0.4.0 have no flag, so the changelog says to delete such runs. The code, closure and defaults of a returned function, and
the attributes of a returned class, count as returned.
