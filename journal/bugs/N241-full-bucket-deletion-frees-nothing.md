# N241: a bucket at its quota could not be freed after a restart

**Found by.** A model tester, in a fix of this release.

**Symptom.** Deleting runs freed nothing.

**Cause.** Each deletion first had to write the replica's new ownership token (N27).

**Fix.** A deletion still checks for copies, but goes on if only that write fails. The orphan scan waits for the token, since
its deletions are the ones that would harm another copy.

**Tests.** `full_bucket_deletion_frees_nothing.py`.

**Cost.** None.
