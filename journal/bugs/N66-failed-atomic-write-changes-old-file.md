# N66: a failed `write_atomically` damaged the old shapefile

**Found by.** A model tester. A model wrote the fix.

**Symptom.** With ENOSPC from the main file's `fsync`, the old geometry was left with the new attributes and no CRS.

**Cause.** Stale sidecar files were removed first, and each new file was synced only just before its own rename.

**Fix.** All new files are synced and given their modes first. Each old file then gets a hard link as a backup (a sidecar file is
copied if that fails), and an error in any later step restores them.

**Tests.** `tests/regressions/executor/failed_atomic_write_changes_old_file.py` and
`test_failure_at_any_step_leaves_the_old_files`.

**Cost.** One link and one unlink per replaced file. Not measured.

**What remains.** POSIX cannot rename several files at once, so a kill between two renames leaves a mix until the task runs again.
Without hard links, a failure of the final sync of the directory leaves the new main file.
