# N25: a deleted run leaves 183 bytes, not 100 (open)

**Found by.** A model tester, on 0.4.0.

**Cause.** Each run that held a slot has a row in `slot_loads`, which nothing removes.

**Why it is open.** The time reports of other runs, also on other shards, read that row to say who held the slots. Deleting it
with its run would make those reports wrong. A shard does not know the oldest run of the other shards, so it cannot tell when the
row is unused. Merging rows by user and minute would save nothing for sparse runs. No change was tried.

**Test.** `deleted_run_keeps_usage_rows.py`, an expected failure.
