# N936: `add_worker` returned before a slow worker had registered

- **Found by:** a model, by reading, after a worker's start had taken over 5 s on [busy cores](../script-margins.md).
- **Symptom:** `LocalCluster.add_worker` returned no address, and a `submit` that needed that worker's slots could be refused. `restart_node` returned as early.
- **Cause:** They waited for 5 s, since no worker can register with a store that has no quorum.
- **Fix:** They wait for up to 120 s while each shard has a leader.
- **Test:** `test_added_worker_is_awaited_unless_the_store_has_no_leader`.
- **Cost:** One probe of the replicas per 5 s of that wait. If it meets an election, the call still returns early.
