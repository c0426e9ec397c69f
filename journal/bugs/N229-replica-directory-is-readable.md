# N229: every account could read a replaced disk

**Found by.** A model tester, on real processes.

**Symptom.** `nobody` found a run's password in a replica's files.

**Cause.** A replica created its own directory with mode 0755.

**Fix.** A replica has umask 077, and removes the group's and others' access from its directory at each start.

**Tests.** `replaced_disk_is_readable_by_all_accounts.py`.

**Cost.** Backups need the replica's account.
