# N621: a corrected replica's claim lets a second replica accept the same wrong prefix

- **Found by:** a model tester.
- **Symptom:** Replica 0 starts once with a wrong bucket prefix, and is corrected. Replica 1 then starts with that prefix, shows as healthy and stores
  outputs there. Once it is corrected too, it refuses the right prefix, and those outputs are under the wrong one.
- **Cause:** `_wait_for_other_claims` counts the claim objects under a prefix, and replica 0's stays there.
- **Test:** `tests/regressions/operator/stale_claim_binds_wrong_prefix.py`, an expected failure. It waits for fixed times, so it may also pass.

## Still open

No fix was tried. A replica could delete its claim when it refuses a prefix, or the replicas could compare their prefixes through the log.
