# N720: new members with one wrong bucket prefix form a majority

- **Found by:** a model tester. It is a form of N621 that remains; 0.4.0 has it too.
- **Symptom:** After `shard grow`, replicas 3 and 4 and an emptied replica 2 start with the same wrong prefix. All five show as healthy. Once the file is
  corrected, the outputs under the wrong prefix have no copy. Their objects still exist.
- **Cause:** By reading, a learner is promoted although its comparison of the prefix has failed. The three replicas without a claim are then a majority.
- **Test:** `tests/regressions/store/new_members_bind_second_prefix.py`.

## Fix

A learner reports its blobs as complete only after its comparison of the prefix has passed, so the leader does not promote it before. Voters do not wait
for that: a restarted shard must elect a leader while its bucket is down. The script now also fails if more than two replicas are healthy, which does not depend on timing.

Cost: `shard grow` and `shard replace` do not finish while the bucket refuses writes.
