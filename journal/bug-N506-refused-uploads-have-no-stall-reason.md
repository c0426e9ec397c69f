# N506: a run whose uploads were refused had no stall reason

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** Outputs had filled the disks, and the run waited without an explanation.

**Cause.** [N426](bug-N426-held-commits-have-no-stall-reason.md) covers held commits, but uploads stop earlier.

**Fix.** Each disk measurement says whether its replica has refused a blob in the last 5 s. While a majority has, a run without a recent commit
or another reason names the disk space. That includes a run that is only executing a long task.

**Test.** `refused_uploads_have_no_stall_reason.py`.

**Cost.** `DiskSpace` has a new field.
