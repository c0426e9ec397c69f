# N22: 1,000 large failures broke run lists

**Found by.** A model tester, on 0.4.0.

**Symptom.** `list_runs`, the dashboard and `delete --older-than` failed with `reply_size` over its limit.

**Cause.** Pages were limited only in their number of runs.

**Fix.** A shard ends a page at 8 MiB. The client and the dashboard merge the shards' pages only as far as the shortest full
one, and continue from there. The leader still reads up to `limit` rows for each page.

**Tests.** `large_failures_break_run_lists.py`, and `test_merged_pages_give_every_run_in_order`.

**Cost.** Each listed run is encoded once more on the leader and in the client. Not measured.
