# K44: running clients refused a forced replica

**Found by.** It was known before 0.5.0. A model tester reproduced it.

**Symptom.** After `force-verify` of a disk from before a replacement, workers and clients had to be restarted.

**Cause.** They knew a higher membership version than any disk or file.

**Fix.** `force-verify` raises the term to the Unix time, and a leader that a forced voter elects logs its members under that version.

**Tests.** `forced_replica_is_refused_until_restart.py`.

**Cost.** Terms and versions are large afterwards. Forcing a retired machine by mistake makes the clients that reach it refuse the current
shard until they restart.
