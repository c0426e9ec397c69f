# K45: a sound shard of 0.2.1 was refused after the upgrade

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** Two replicas that had stopped while unverified counted as superseded.

**Cause.** Their own logs lacked the nonces that the candidate had logged for them.

**Fix.** A replica keeps the nonce with which the earlier release stopped, and is not superseded if the candidate has logged that one.

**Tests.** `tests/simulation/test_upgraded_logs.py`, with an expected failure for the remaining case.

**Cost.** None.

## Given up

If 0.2.1 had restarted both replicas again before they caught up, their nonces are in no log, and `force-verify` is still needed. 0.2.1
overwrites a nonce at each unverified start, and gives a successor its predecessor's ID. So these two histories leave equal bytes:

- The candidate logged new nonces for both replicas. They restarted before they received those entries.
- The candidate logged the nonces of both replicas' successors, and was then retired itself. The two retired directories were started once.

The first shard must lead, and the second must not, since it would confirm runs that the real shard never sees. No rule can do both, and
the refusal loses nothing. Step 1 of the upgrade, which waits until no replica is `unverified`, avoids the first history.
