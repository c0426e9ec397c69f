# N621: a corrected replica's claim lets a second replica accept the same wrong prefix

- **Found by:** a model tester.
- **Symptom:** Replica 0 starts once with a wrong bucket prefix, and is corrected. Replica 1 then starts with that prefix, shows as healthy and stores
  outputs there. Once it is corrected too, it refuses the right prefix, and those outputs are under the wrong one.
- **Cause:** `_wait_for_other_claims` counts the claim objects under a prefix, and replica 0's stays there.
- **Another form:** After the operator has copied the prefix to another bucket, a replica with the old cluster file finds every claim in the old one.
- **Fix:** Each token starts with a random ID of its process. At each start, a replica asks its peers for theirs, and counts only those that it finds under its own
  prefix. A majority of those binds it, and it confirms uploads once a majority is bound. Without that second step, the other replica could still be corrected.
- **Rejected:** Deleting the claim at a refusal, which a killed replica cannot do. Letting the peers read a probe object, which fails while their access key is rotated.
- **Health:** The replica also showed as healthy during the 3 s for which it waited for other claims. It is now `unverified` from the end of its probe until the comparison has passed.
- **Tests:** `stale_claim_binds_wrong_prefix.py`, and three in `tests/integration/test_bucket_ownership.py`.
- **Cost:** One request and one GET per peer at each start. A replica that has started confirms no upload until a majority runs and has written to the bucket since its own start.
  A failed probe is repeated after 1 s instead of 5 s.
- **Limit:** A majority with the same prefix decides. If it later gets another prefix, the operator must copy the objects first, as the docs say.
