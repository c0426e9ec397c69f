# N10: on a full disk, deleting small blobs freed nothing

**Found by.** A model tester, on 0.4.0.

**Symptom.** The free space fell to 0, and the sweep repeated one batch forever.

**Cause.** That of N9, in `small.sqlite`.

**Fix.** `shrink_file`, as for N9. A batch that still does not fit is halved.

**Tests.** `full_disk_deletion_frees_nothing.py`, and `test_deletion_keeps_the_write_ahead_log_small`.

**Cost.** One checkpoint per 16 MiB of deleted rows.
