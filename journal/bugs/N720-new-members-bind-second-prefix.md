# N720: new members with one wrong bucket prefix form a majority

- **Found by:** a model tester. It is a form of N621 that remains; 0.4.0 has it too.
- **Symptom:** After `shard grow`, replicas 3 and 4 and an emptied replica 2 start with the same wrong prefix. All five show as healthy. Once the file is
  corrected, the outputs under the wrong prefix have no copy. Their objects still exist.
- **Cause:** By reading, a learner is promoted although its comparison of the prefix has failed. The three replicas without a claim are then a majority.
- **Test:** `tests/regressions/store/new_members_bind_second_prefix.py`, an expected failure that depends on which replicas take the uploads.

## Still open

No fix was built, for lack of time. `wait_until_complete` could wait while the replica has an `access_problem`.
