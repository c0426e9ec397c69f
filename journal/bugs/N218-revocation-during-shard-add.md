# N218: a revocation during `shard add` missed the new shard

**Found by.** A model tester, on real processes.

**Symptom.** The revoked user could run tasks there.

**Cause.** `shard add` copied the users once, before it announced the shard.

**Fix.** It copies them again afterwards, and `user revoke` reads the shard map after it has revoked on shard 0. One of the two therefore
sees the other.

**Attempts and limits.** If `shard add` is killed between the announcement and the second copy, it must be repeated.

**Tests.** `revocation_during_shard_add_is_lost.py`.

**Cost.** `shard add` copies the users twice.
