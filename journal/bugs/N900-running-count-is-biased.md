# N900: a pool's count of running tasks is biased for short tasks

- **Found by:** the [check of automated jobs](../automation-check.md).
- **Symptom:** With two shards, 24 slots and queued tasks of 0.3 s, `list_pools` showed 25 to 40 running tasks. Under a full quota of 10 it showed 6 to 9, and once 2. With tasks of 2 s it showed 9 to 17.
- **Cause:** Each shard counts its own tasks from each worker's last heartbeat, and those are from different moments. A heartbeat often follows a commit to that shard, which probably explains the bias.
- **Partly fixed:** `merge_pools` bounds the sum by the pool's slots, and counts the excess as ready. Test: `tests/unit/test_pool_merging.py`.
- **Not fixed:** The sum of the metrics has no such bound, and a count under a quota is only an estimate. An exact count would need a heartbeat to every shard at one moment.
  The autoscaler does not use the division into running and ready tasks, and `caravel quota` showed the right count.
