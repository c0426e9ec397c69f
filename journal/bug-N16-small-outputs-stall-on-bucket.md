# N16: a backlog of small outputs timed out and repeated

**Found by.** A model tester, on 0.4.0.

**Symptom.** Commits stopped for minutes while the bucket served requests that nobody awaited.

**Cause.** A worker sent all its uploads at once, and a replica queued them without a bound.

**Fix.** A client has at most eight batches in flight to a bucket, and one that times out in its queue has sent nothing. A
replica with 256 queued blobs refuses further ones at once.

**Tests.** `many_small_outputs_stall_on_bucket.py`.

**Cost.** A worker still logs a warning for each output that waits over 30 s.
