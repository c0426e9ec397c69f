# K3: the fence of retired machines had gaps (partly fixed, the rest given up)

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** Retired machines from backups could lead until the first notice, and only the last 10 got notices.

**Cause.** Only a damaged replica waited for a notice.

**Fix.** Every unverified replica of `caravel store` with a log waits 2 s, and the last 100 addresses get notices. The simulator's driver
has the same delay.

**Tests.** `test_retired_machines_from_backups_wait_for_a_notice` in `tests/simulation/test_forked_logs.py`.

**Cost.** After a power loss, a shard resumes up to 2 s later. Each retired address costs each replica one connection attempt per second.

## Given up

Machines that 0.3.0 or an earlier release retired get no notices. Those releases remove a member's address with the member, and a snapshot
keeps only the last membership. After one snapshot, no disk or file of the current shard has the address. If all machines of the old
membership were replaced, they in turn know only each other's addresses. So no message can pass in either direction, which is H2 of the
[proof for K1](K1-retired-machines-lead.md) without a partition. Only an operator knows those machines, and can then erase them.
They mislead a client of this release only if they were upgraded to its protocol too.

`test_machines_that_an_earlier_release_retired_elect_no_leader` is an expected failure.
