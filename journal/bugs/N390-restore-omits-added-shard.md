# N390: after a restore, a shard that was added later confirmed runs that nobody executed

**Found by.** A model tester, on real processes.

**Symptom.** The shard kept running, and users with later files submitted to it. The restored shard 0 and its workers did not know it.

**Cause.** A shard that had once been added never checked that the cluster still listed it.

**Fix.** The reply to a leader's [address report](N293-move-loses-added-shard.md) has the size of the shard map. After three replies of
shard 0 that omit it, a shard refuses new runs and names `caravel shard add`. Clients then use another shard.

**Attempts and limits.** Adding the shard automatically was rejected, since the loser of two concurrent additions would report too. Runs
that it confirms in the first 3 s, or while shard 0 is down, wait until that command.

**Tests.** `restore_omits_added_shard.py`.

**Cost.** One field per reply.
