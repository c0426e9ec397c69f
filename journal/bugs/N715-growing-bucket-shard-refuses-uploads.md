# N715: two of three voters confirmed no upload to a bucket after `caravel shard grow`

- **Found by:** a model tester. The fix of N621 caused it.
- **Symptom:** Replicas 3 and 4 had not started, and one voter was down. The other two restarted and elected a leader, but runs stalled at their uploads.
- **Cause:** The comparison of prefixes needed a majority of the cluster file's five addresses.
- **Fix:** It needs a majority of the voters in the replica's log, and counts no learner.
- **Test:** `test_only_voters_decide_the_prefix_of_a_growing_shard`. The tester's script passes too.
- **Cost:** None.
