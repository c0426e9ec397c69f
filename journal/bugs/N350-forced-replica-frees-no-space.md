# N350: after `force-verify` of a corrupt log, deleting runs freed no space

**Found by.** A model tester.

**Symptom.** The blobs of runs that were deleted afterwards stayed on the disk.

**Cause.** The replica's `swept-epoch` was ahead of the shortened log's `gc_epoch`, so its sweeper skipped as many new epochs as the log had lost.

**Fix.** A collection carries its proposer's swept epoch, and the new epoch exceeds it. A replica that starts ahead of the log requests such
a collection until the log has caught up, also as a follower. Lowering the file instead would let a replay delete a live blob.

**Tests.** `forced_replica_frees_no_space.py` and `test_log_advances_to_the_swept_epoch_of_a_replica`.

**Cost.** `CollectBlobs` has a new last field. Its default leaves earlier entries as they were.
