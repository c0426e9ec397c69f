# K75: a submission waited for a shard that had already failed

**Found by.** It was known before 0.5.0, from reading. A model reproduced it on real processes.

**Symptom.** A submission within 0.25 s of a shard's silent failure waited until its timeout, although another shard was healthy.

**Cause.** The client reused a ping's reply for 0.25 s. Once a submission is sent, only its shard can say whether it is saved.

**Fix.** With several shards, every submission pings first. Only the load in a reply is still kept, so that a burst is spread evenly.

**Attempts and limits.** If the shard fails between that ping and its reply to the submission, the client must still wait. Submitting
elsewhere could execute the run twice.

**Tests.** `submission_stays_with_silent_shard.py`.

**Cost.** One round trip per submission on a cluster with several shards. [client.md](../client.md#choosing-a-shard) measured about 0.5 ms for
it on one machine; it was not measured again.
