# N412: Concurrent `write_atomically` calls for one existing file are over 10 times slower

## Found by

A model tester. It is a regression of the fix of K8; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

400 tasks on 32 slots, which each replaced one progress file, took 35 s, against 2.9 s.

## Cause

Each confirmed writer revoked the commits of all others, and each of those asked the store again.

## Fix

A writer lists the other commits right after it has created its own, and revokes only those. Of two concurrent commits at least one
finds the other, so they still exclude each other, and a later writer still finds a paused one. Before it revokes, it waits for the
older ones, until none has ended for 1 s. So confirmations overlap, and renames form a queue. The order comes from the clock, but only
the number of revocations depends on it.

## Failed attempt

Waiting for all other commits before the confirmation made the confirmations sequential: 27.5 s.

## Test

`tests/regressions/dask_adapter/many_writers_of_one_file_are_slow.py` and `tests/unit/test_atomic_files.py`, which count confirmations.

## Cost

The commits of one file remain sequential, with their syncs: the 400 tasks took 10 to 15 s on a busy machine, against 2.8 to 3.6 s on
0.4.0. The first writer after one that was paused or killed in its commit waits for 1 s.

## Still open

`test_writer_does_not_wait_for_another_commit` is the expected failure. The wait is what keeps the revocations rare, and no other
fix was built.
