# N662: the documented move of a grown shard left no leader

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** After `caravel shard grow` and a move, replicas 0 to 2 sought the other two at their old addresses, and the shard had no leader.
- **Cause:** The procedure gave the updated file only to the new replicas. A move overrides only the addresses that a node's file lists.
- **Fix:** Both procedures now say that every node needs the updated file. The code is unchanged.
- **Rejected:** Refusing to start with a shorter list. A file has one `address_version` for all shards, so that would also refuse a shard that has not moved.
- **Test:** None was added, since only the docs changed. The tester's script passes with the new step.
- **Cost:** None.
