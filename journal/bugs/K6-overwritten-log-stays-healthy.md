# K6: a replica with an overwritten log or snapshot showed as healthy

**Found by.** Known from a check of 0.4.0; a model tester reproduced it.

**Symptom.** Only its next start noticed the damage.

**Cause.** The health check tested only that the files existed.

**Fix.** Each check hashes the synced part of the WAL, verifies the snapshot if its files have changed, and reads the
history's header and last page. A corrupt WAL is logged at the start.

**Tests.** `overwritten_log_stays_healthy.py`, and `test_running_log_notices_any_overwritten_byte`.

**Cost.** Each WAL record is hashed once more, and each health check reads the active WAL file on a thread. Not measured.
