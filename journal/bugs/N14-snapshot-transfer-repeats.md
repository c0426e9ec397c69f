# N14: under load, a replica received one snapshot after another

**Found by.** A model tester, on 0.4.0.

**Symptom.** An emptied follower on a slow link never caught up.

**Cause.** One second after a transfer, compaction dropped the entries that had been written during it.

**Fix.** Compaction keeps, in memory, the entries that a snapshot's recipient needs, up to 512 MiB, until it has not advanced
for 30 s. That replaces the suspension of compaction.

**Tests.** `snapshot_transfer_repeats_under_load.py`.

**Cost.** Up to 512 MiB of the leader's memory, for longer than before.
