# N244: repeated uploads of one literal waited ever longer for a dead replica

**Found by.** A model tester, in a fix of this release.

**Symptom.** With one replica down and runs being deleted, submissions took 4 s, then 32 s.

**Cause.** The fix of N198 took every repeat for a sign of stale receipts, although replicas often differ by an epoch for a
moment.

**Fix.** The wait grows only if the lagging replica reports the same epoch again.

**Tests.** `repeated_literal_upload_waits_for_dead_replica.py`.

**Cost.** None.
