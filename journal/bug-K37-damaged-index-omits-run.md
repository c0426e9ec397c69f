# K37: a damaged index omitted a run from lists

**Found by.** Known from reading 0.4.0.

**Symptom.** In a history above 128 MiB, `list_runs` could be incomplete without an error.

**Cause.** Nothing verified those indices, or any row that nobody read.

**Fix.** After a large file is opened, every run is looked up in each index, and lists wait for that. A scrub repeats the
check in short transactions, and also verifies each run's checksums if the shard has other replicas. Damage that arises while
the replica runs is still found only by the next pass.

**Failed attempts.** A periodic `integrity_check` was considered. Its one long read would block checkpoints, and with them
deletions and snapshots.

**Tests.** `test_damaged_index_of_a_large_file_omits_no_run` and `test_scrub_finds_a_corrupt_row_that_nobody_reads`.

**Cost.** Lists are delayed after the start of a replica with a large history: 9 s per million runs, extrapolated from 200,000 in the page cache. The scrub reads at most 10 MiB or 20,000
index rows per second.
