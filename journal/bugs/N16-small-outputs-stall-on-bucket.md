# N16: a backlog of small outputs timed out and repeated

**Found by.** A model tester, on 0.4.0.

**Symptom.** Commits stopped for minutes while the bucket served requests that nobody awaited.

**Cause.** A worker sent all its uploads at once, and a replica queued them without a bound.

**Fix.** A client has at most eight batches in flight to a bucket, and one that times out in its queue has sent nothing. A
replica with 256 queued blobs refuses further ones at once.

**Failed attempts.** With those two bounds alone, 2,000 of 9,000 uploads were still sent twice, because the oldest in the queue
timed out just as they were sent. A worker's upload now does not time out while the bucket accepts earlier ones.

**Tests.** `many_small_outputs_stall_on_bucket.py`.

**Cost.** None measured: the script takes 108 s, with 9,006 requests at 100 per second.
