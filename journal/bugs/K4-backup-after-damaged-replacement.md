# K4: a backup after a replacement with a damaged disk (reduced to K1, and given up)

**Found by.** It was known before 0.5.0.

**Symptom.** By reading, the restored replica and the retired ones could form their old membership.

**Cause.** That membership has then lost two disks.

**Fix.** No change of its own. The current replicas' notices fence that membership, now also without an empty disk (K3). Cut off from them,
it is K1, so the docs still advise against such a restore.

**Tests.** `test_backup_after_a_replacement_with_a_damaged_disk_loses_no_commit` in `tests/simulation/test_forked_logs.py`, which also
passes without K3. 2,000 biased seeds that allow such restores, and the second loss of K5, had no safety violation. Two stalled, as
documented, because a second machine was destroyed during a replacement.

**Cost.** None.

## Given up

Cut off from the current replicas, the three machines are one intact disk, one backup of the same time and one empty disk, with the cluster
files of that time. That is H2 of the [proof for K1](K1-retired-machines-lead.md), and the attempt there applies too.
`test_partitioned_backup_and_retired_machines_elect_no_leader` is an expected failure.
