# N340: a shard with full disks had no leader after a reboot

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** Runs filled the disks. After `caravel down` and `up`, or a reboot, all replicas stayed `unverified`, and `caravel delete` timed out.

**Cause.** Each of the last blobs was on two replicas. Only a verified leader served, verification needs every blob, and no replica had room
for its missing ones until a leader had deleted a run.

**Fix.** A leader that has applied its nonce serves while it is unverified, once it has led for 0.9 s without a verified follower to take
over. Its election has given it every commit, and its quorums still need every replica. `caravel up` no longer waits for the verification of
a replica with a full disk. After its timeout, it fails only if a shard has no leader.

**Attempts and limits.** Letting repairs use the disk's reserve was rejected: one blob can exceed the reserve, and the log needs it. Until
space is freed, the shard needs all of its replicas.

**Tests.** `full_disks_leave_no_leader.py`, `tests/simulation/test_full_disks.py`.

**Cost.** None on a hot path.
