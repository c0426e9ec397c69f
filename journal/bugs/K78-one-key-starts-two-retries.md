# K78: one key started two runs on different shards

**Found by.** It was known before 0.5.0, from reading. A model reproduced it on real processes.

**Symptom.** With one `idempotency_key`, retries of runs on two shards both started. So did a retry and a submission.

**Cause.** A submission's key is on shard 0, and a retry's key was only on the failed run's shard.

**Fix.** After it has admitted a keyed retry, the leader of another shard reserves the key on shard 0, with the failed run's ID as its
fingerprint. A repeat of the same retry passes, so a crash between the two entries loses nothing.

**Attempts and limits.** A reservation by the client was rejected: it does not know the owner, and a refused retry would use up its key.
Shard 0 does not know the keys of retries that 0.4.0 saved on other shards.

**Tests.** `one_key_starts_two_runs.py`.

**Cost.** Such a retry needs shard 0, one more connection and one more commit. It fails after 30 s without shard 0, and is not saved.
