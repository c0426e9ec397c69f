# K37: a damaged index omitted a run from lists

**Found by.** Known from reading 0.4.0.

**Symptom.** In a history above 128 MiB, `list_runs` could be incomplete without an error.

**Cause.** Nothing verified those indices, or any row that nobody read.

**Fix.** After a large file is opened, every run is looked up in each index, and lists wait for that. A scrub repeats the
check in short transactions, and a damaged index is rebuilt (N243). Damage that arises while the replica runs is still found
only by the next pass.

**Failed attempts.** A periodic `integrity_check` was considered. Its one long read would block checkpoints, and with them
deletions and snapshots.

**Tests.** `test_damaged_index_of_a_large_file_omits_no_run` and
`test_damaged_column_of_a_large_file_fails_lists_and_keeps_the_runs`.

**Cost.** Lists are delayed after the start of a replica with a large history: 9 s per million runs, extrapolated from
200,000 in the page cache. The scrub reads at most 20,000 runs per second.
