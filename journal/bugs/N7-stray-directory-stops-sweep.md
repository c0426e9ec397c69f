# N7: a stray directory became a tombstone that no replica could execute

**Found by.** A model tester, on 0.4.0.

**Symptom.** Ten minutes after `3f/3f` appeared on a leader, every replica retried to unlink its partition directory forever.

**Cause.** The listing took any hexadecimal name for a blob ID, and one failed unlink repeated the whole sweep.

**Fix.** Listings and the collector accept only well-formed IDs (N5). The sweeper skips malformed tombstones that are already
logged. A blob that cannot be deleted is logged, skipped, and collected again after 10 minutes.

**Failed attempts.** Leaving directories out of listings hid one that had replaced a blob's file from the audit.

**Tests.** `tests/integration/test_blob_collection.py`. It replaces the tester's script, which waits 12 minutes for the
orphan delay.

**Cost.** None.
