# N5: a directory marker in the bucket ended every replica

**Found by.** A model tester, on 0.4.0.

**Symptom.** All blob processes raised `IndexError` two seconds after each start.

**Cause.** The orphan scan split each key without a check, and only `OSError` was caught.

**Fix.** `parse_blob_names` accepts only well-formed blob IDs of the listed partition, for disks and buckets. Any error in a
listing is logged, and the scan goes on with the next partition.

**Tests.** `directory_marker_crashes_replicas.py`, `test_foreign_keys_and_an_undeletable_object_stop_no_deletion` and
`test_error_in_one_partition_hides_no_later_orphan`.

**Cost.** None.
