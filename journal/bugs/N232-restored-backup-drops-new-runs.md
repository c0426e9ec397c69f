# N232: after a backup was copied over the directories, new runs vanished

**Found by.** A model tester, on the fixes in progress.

**Symptom.** As in N231, with no `force-verify`.

**Cause.** The backup had no `history.sqlite-wal`, so the later one stayed, and SQLite applied it.

**Fix.** That of N231. A replica that stops also leaves an empty `history.sqlite-wal`, so a backup replaces the later one.
With a backup of 0.4.0, SQLite can still apply a log that does not belong to the file: empty the directories first.

**Tests.** `restored_backup_drops_new_runs.py`.

**Cost.** None.
