# N941: replicas whose bucket does not exist show as healthy

- **Found by:** the variants of a storage file in the [check of the release](../release-check-0.6.md).
- **Symptom:** With a misspelled `bucket`, `caravel shard` showed no problem, and a run with a result of 100 kB waited without a reason. Only the replicas' logs had an error.
- **Cause:** After a refused probe, the fix of [N349](N349-wrong-bucket-key-shows-healthy.md) reads the object, and took any 404 for a bucket that refuses only writes.
- **Fix:** The code `NoSuchBucket` in that reply makes the replica `unverified`, until a probe succeeds. An unreachable `endpoint` still counts as an outage.
- **Test:** `test_missing_bucket_is_reported`.
