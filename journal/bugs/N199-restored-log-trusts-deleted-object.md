# N199: after a restore, a new run lacked its literal

**Found by.** A model tester, on real processes.

**Symptom.** The run was confirmed and never ended.

**Cause.** A referenced blob counted as saved, but the restored log referenced an object that had been deleted since.

**Fix.** A replica lists the object before it skips an upload.

**Attempts and limits.** An earlier release still trusts its log, so the changelog now includes the bucket prefix in the backup. The first
form of the script once timed out while it waited for an empty bucket. The cause was not seen in 10 further runs; a probe object of a
stopped replica fits, and the script now counts only blobs.

**Tests.** `downgrade_with_bucket_loses_new_run.py`.

**Cost.** One LIST request per large literal or code blob that is submitted again. Not measured.
