# N506: a run whose uploads were refused had no stall reason

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** Outputs had filled the disks, and the run waited without an explanation.

**Cause.** [N426](N426-held-commits-have-no-stall-reason.md) covers held commits, but uploads stop earlier.

**Fix.** Each disk measurement lists the runs whose blobs its replica has refused in the last 5 s. While a majority lists a run that has no
recent commit and no other reason, its stall reason names the disk space. The first fix caused [N592](N592-refused-upload-hides-nested-deadlock.md).

**Test.** `refused_uploads_have_no_stall_reason.py`.

**Cost.** `DiskSpace` has a new field.
