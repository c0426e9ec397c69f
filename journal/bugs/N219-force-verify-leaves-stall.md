# N219: `force-verify` of the only replica with data did not restart its shard

**Found by.** A model tester, on real processes.

**Symptom.** The shard repeated its advice.

**Cause.** The two empty replicas still counted as too much damage.

**Fix.** In an election with a forced voter, the other voters' present disks count as unverified instead of damaged, for that term.

**Tests.** `force_verify_leaves_shard_stalled.py`.

**Cost.** None.
