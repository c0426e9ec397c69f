# K3: the fence of retired machines had gaps (partly fixed)

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** Retired machines from backups could lead until the first notice, and only the last 10 got notices.

**Cause.** Only a damaged replica waited for a notice.

**Fix.** Every unverified replica of `caravel store` with a log waits 2 s, and the last 100 addresses get notices. The simulator's driver
has the same delay.

**Attempts and limits.** Machines that 0.3.0 or an earlier release retired still get no notices, because no log has their addresses. That is
K1.

**Tests.** `test_retired_machines_from_backups_wait_for_a_notice` in `tests/simulation/test_forked_logs.py`.

**Cost.** After a power loss, a shard resumes up to 2 s later. Each retired address costs each replica one connection attempt per second.
