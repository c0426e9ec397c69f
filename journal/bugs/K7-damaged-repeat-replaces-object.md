# K7: a delayed, damaged upload replaced a saved object

**Found by.** Known from reading 0.4.0; a model tester reproduced it.

**Symptom.** On a bucket that ignores `Content-MD5`, a completed run's output became unreadable.

**Cause.** All single-request uploads of a blob in one GC epoch had the same key.

**Fix.** Each attempt has a random key suffix. A blob with several objects is verified before it is served, whatever their
ETags. An upload of a blob that is already referenced is skipped, so that repeats add no objects.

**Tests.** `damaged_repeat_replaces_saved_object.py`, `test_late_damaged_upload_replaces_no_object_whatever_the_etags` and
`test_upload_of_a_referenced_blob_adds_no_object`.

**Cost.** Equal outputs that are uploaded at the same time are stored once each until their run is deleted, and each replica
then reads one of them twice.
