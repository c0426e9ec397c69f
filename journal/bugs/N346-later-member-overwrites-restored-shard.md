# N346: a member from after a backup overwrote the restored shard

**Found by.** A model tester, on real processes.

**Symptom.** A machine was replaced after a backup, and the backup was restored on the original machines, which confirmed runs. The later
machine then booted and was elected. Its snapshot replaced the logs and histories of two replicas.

**Cause.** Its abandoned log had the higher term. The restored replicas' nonces were not in it, so they counted as unverified, and with
the candidate they were every member of its membership.

**Fix.** A verified voter whose nonce the candidate's log lacks counts as damaged, so two of them elect nobody. The documented restore now
includes `force-verify` if the members have changed since the backup. That gives the restored shard the higher term and membership version.

**Attempts and limits.** Without that step, the later machine's notices still fence the restored shard until `force-verify`, and it can
still win while the restored replicas are unverified after a reboot. Raising the term at every such start was rejected on paper: a shard
that is restored on purpose [equals retired machines](K1-retired-machines-lead.md) that boot by accident, whose log would then win
against the current one. Only the operator knows which history is meant.

**Tests.** `later_member_overwrites_restored_shard.py`, with and without the step.

**Cost.** One lookup per vote, and one command in such a restore.
