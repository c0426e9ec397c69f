# N15: a large deletion blocked all uploads for a minute

**Found by.** A model tester, on 0.4.0.

**Symptom.** While 80,000 outputs were deleted, every receipt of the shard was stale.

**Cause.** GC epochs outran the sweep, the ledger discarded unswept tombstones, and `swept_epoch` advanced only after a whole
pass.

**Fix.** A replica proposes an epoch only while a majority has swept all but the last 16. A follower's request goes through
the same queue. The sweeper records its progress after each batch.

**Tests.** `large_deletion_leaks_blobs.py`, and `test_large_deletion_keeps_uploads_valid_and_leaves_no_blob`.

**Cost.** One request to each peer per 16 epochs, and one synced file per 512 deleted blobs.

**What remains.** An audit during such a deletion delays an upload by several seconds. The script once failed with a run of 11.5 s, because it had counted
each table's rows before the deletion, which makes a replica audit its 80,000 blobs. With that count the slowest run took 6.6 s, and without it 0.9 s. It now counts only afterwards.
