# N348: a blob that was corrupt on every replica was copied without end

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** All replicas stayed `unverified`, and downloaded the blob from each other. After a reboot the shard had no leader.

**Cause.** A replica served a large copy that it knew to be corrupt, so no peer concluded that the blob was lost.

**Fix.** It answers a peer's read of such a copy as missing. The file stays, and is verified again every minute.

**Tests.** `corrupt_blob_leaves_no_leader.py`.

**Cost.** One set lookup per chunk that a peer reads.
