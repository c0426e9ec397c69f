# N13: runs completed on a bucket that could not be listed

**Found by.** A model tester, on 0.4.0.

**Symptom.** With the bucket's name in `endpoint`, every upload succeeded and every read failed.

**Cause.** A receipt needed only a PUT.

**Fix.** A replica confirms no upload until it has written, listed and read a probe object. It logs a failure at its start,
and is `unverified` with the likely cause. A permission that is withdrawn later is noticed only at the next start.

**Tests.** `endpoint_with_bucket_path_completes_unreadable_runs.py`, and
`test_no_receipt_is_issued_until_the_bucket_can_be_read`.

**Cost.** Four requests per start.
