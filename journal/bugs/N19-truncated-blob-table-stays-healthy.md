# N19: a replica with a truncated blob table showed as healthy

**Found by.** A model tester, on 0.4.0.

**Symptom.** It had lost all its small blobs.

**Cause.** `truncate(2)` raises only `IN_MODIFY`, which cannot be told from the replica's own writes.

**Fix.** The table records the size and modification time of its files after each own write, and compares them before the
next one and twice a second. Related, from reading: the kernel merges equal inotify events, so a leftover expected event hid
a foreign rename. The watcher now drops those.

**Tests.** `truncated_blob_table_stays_healthy.py`, `test_only_a_write_by_another_process_is_a_change` and
`test_merged_own_events_hide_no_foreign_rename`.

**Cost.** Four `stat` calls per group of written blobs.
