# N24: a large deletion left thousands of blobs

**Found by.** A model tester, on 0.4.0.

**Symptom.** They stayed until the daily scan.

**Cause.** That of N15.

**Fix.** That of N15. A replica that has missed tombstones even so, or whose queue of released blobs overflows, scans at once
and skips the orphan delay.

**Tests.** `large_deletion_leaks_blobs.py`, and the test of N15.

**Cost.** Such a scan can make an upload in progress repeat.

**A later gap.** `test_large_deletion_keeps_uploads_valid_and_leaves_no_blob` timed out once in CI. An ordinary scan that ran between an
epoch and its late sweep had queued the blobs as uploads, which the later scan then spared for 10 minutes. The finds of a scan now have
their own queue. `test_scan_during_a_late_sweep_delays_no_missed_deletion` forces that order.

**A race in the test.** It still timed out in about 1 of 100 runs on a busy machine. A trace showed that the third replica's write ended 7 ms after
the blobs' collection, although its copies were already visible. That replica rightly kept them for the orphan delay, as any new upload. The test
now waits until the writes have ended. Its assertions are the same.

**A wrong verdict of the script.** CI once found 2,010 blobs left on each replica. The tasks returned `os.urandom`, so each execution that was repeated after a false suspicion
uploaded another blob, which rightly waits for the orphan delay of 10 minutes. A `SIGSTOP` of a worker for 8 s reproduced it: 1,520 blobs were left, and 2,833 on 0.5.0.
The outputs now depend only on the arguments, so a repeated execution uploads the same blob.
