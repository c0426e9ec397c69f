# N182: a raised `address_version` hid a later replacement

**Found by.** A model tester, on real processes.

**Symptom.** A follower that had restarted with the raised version kept the old address, so the shard did not survive its leader's loss.

**Cause.** The leader had never logged that version, so the follower's file overrode every later membership.

**Fix.** A membership change records the highest `address_version` of the command's file and the shard's replicas.

**Tests.** `raised_address_version_undoes_replacement.py`.

**Cost.** None.
