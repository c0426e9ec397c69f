# N41: one concurrent deletion stopped `delete --older-than`

**Found by.** A model tester, on real processes.

**Symptom.** It deleted none of 600 runs.

**Cause.** It looked up every listed run before it deleted any.

**Fix.** Each listed run is deleted by itself, and a missing one counts as done.

**Tests.** `delete_older_than_aborts_on_deleted_run.py`.

**Cost.** None.
