# N551: `caravel up` refused a copy after a replica had started empty

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** The error advised `caravel up`, and the failed start removed the running original's continuity markers.

**Cause.** A copy was separated only if every replica directory shared its origin with the original. Markers were removed by cluster ID.

**Fix.** One shared origin suffices if all other replica directories exist beside that original. A partly moved cluster is still refused. A stop
keeps the markers of other directories.

**Test.** `copy_is_refused_after_disk_replacement.py`.

**Cost.** None.
