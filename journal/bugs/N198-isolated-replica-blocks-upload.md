# N198: an isolated follower kept a slow client from submitting

**Found by.** A model tester, on 0.4.0.

**Symptom.** Each upload ended with that follower's stale receipt.

**Cause.** The client waited only 0.5 s for the third replica, at every repeat.

**Fix.** A repeat of an upload that ended that way waits eight times as long.

**Failed attempts.** Trying the lagging replica last did not help: it got the upload as a hedge, and answered first because
it had the blob.

**Tests.** `isolated_replica_blocks_slow_upload.py`.

**Cost.** None without a lagging replica.
