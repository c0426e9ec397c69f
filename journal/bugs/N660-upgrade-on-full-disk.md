# N660: no replica starts on disks that 0.4.0 has filled (open)

- **Found by:** a model tester. 0.4.0 cannot start again either.
- **Symptom:** Runs filled the disks until 0.4.0 refused submissions, and its stop took the last bytes. After the upgrade no replica opened `small.sqlite`, so `caravel delete` had no leader.
- **Cause:** 0.4.0 leaves neither free space nor the `start.reserve` of [N545](N545-full-disk-prevents-reopening.md), and SQLite needs space for its auxiliary files.
- **Test:** `upgrade_on_full_disk_starts_no_replica.py`, an expected failure.

## Still open

There was no time to build and test a fix. A start could remove a superseded file of the write-ahead log first, where one exists.
The changelog now says to free space before the stop. Afterwards, the operator must free other space or enlarge the file system.
