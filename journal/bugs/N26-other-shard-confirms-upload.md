# N26: a replica of another shard confirmed uploads

**Found by.** A model tester, on real processes.

**Symptom.** After `shard replace` with another shard's address, 5 of 20 completed runs were unreadable.

**Cause.** A connection proved the cluster's secret, but not the shard. The other replica saved the object under its own prefix.

**Fix.** The client, worker, leader and blob channels are named `CHANNEL/SHARD`, and the handshake's proofs cover the name. Only status
probes use a channel without a shard, and the health check compares the shard in their reply.

**Attempts and limits.** Receipts are unchanged: a writer gets one only on a connection that has proved its shard.

**Tests.** `other_shard_accepts_bucket_upload.py`.

**Cost.** The protocol version. Nothing per message.
