# K45: a sound shard of 0.2.1 was refused after the upgrade

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** Two replicas that had stopped while unverified counted as superseded.

**Cause.** Their own logs lacked the nonces that the candidate had logged for them.

**Fix.** A replica keeps the nonce with which the earlier release stopped, and is not superseded if the candidate has logged that one.

**Attempts and limits.** If 0.2.1 had restarted both again before they caught up, that nonce is in no log, and `force-verify` is still
needed.

**Tests.** `tests/simulation/test_upgraded_logs.py`, with an expected failure for the remaining case.

**Cost.** None.
