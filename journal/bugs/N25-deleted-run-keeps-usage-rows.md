# N25: a deleted run leaves 183 bytes, not 100 (given up)

**Found by.** A model tester, on 0.4.0.

**Cause.** Each run that held a slot has a row in `slot_loads`, which nothing removes.

## Given up

We deleted the row with its run. That left 98 bytes instead of 186, and broke `test_wait_names_the_user_that_held_the_slots`: a run that had
waited for a deleted run's slots no longer said who held them. Dask's `compute` deletes each run, so no report would name a Dask user. We undid it.

The row is needed for as long as any shard has a run that waited at that time, which deletions in any order cannot rule out. Merging rows by
user and minute saves nothing for sparse runs. So the size stays, and the manual states it.

**Test.** `deleted_run_keeps_usage_rows.py`, an expected failure.
