# N18: a leader that could not read its history kept leading

**Found by.** A model tester, on 0.4.0.

**Symptom.** Every `result()` failed with `disk I/O error`, and all replicas showed as healthy.

**Cause.** Only corruption errors of a read ended the replica.

**Fix.** Any `SQLITE_IOERR` of a read ends it with 74. Related, from reading: after a failed `fsync`, Linux keeps the pages
readable but never writes them. Recovery now writes the WAL's last record again, and checkpoints the history.

**Tests.** `history_read_error_keeps_leader.py`, `test_read_error_ends_the_replica` and
`test_record_of_a_failed_sync_is_durable_after_recovery`.

**Cost.** Two more syncs per start.
