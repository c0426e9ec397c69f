# N24: a large deletion left thousands of blobs

**Found by.** A model tester, on 0.4.0.

**Symptom.** They stayed until the daily scan.

**Cause.** That of N15.

**Fix.** That of N15. A replica that has missed tombstones even so, or whose queue of released blobs overflows, scans at once
and skips the orphan delay.

**Tests.** `large_deletion_leaks_blobs.py`, and the test of N15.

**Cost.** Such a scan can make an upload in progress repeat.
