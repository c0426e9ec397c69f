# N242: an unanswered bucket request blocked uploads for 5 minutes

**Found by.** A model tester, in a fix of this release.

**Symptom.** It happened to the probe at the start, and to one part of an upload.

**Cause.** The fix of N12 gave every request 5 minutes.

**Fix.** Requests have 30 s again. Only the repeat of a multipart upload that failed after that long gets 5 minutes.

**Tests.** `unanswered_bucket_request_blocks_uploads.py`.

**Cost.** On a bucket that needs over 30 s per part, the first attempt through each replica fails.
