# Quotas

## Problem

A user or a team may hold at most `max_slots` over all shards, within 10% after 2 s, and must get all of them when it has the work.
No process sees all runs. Workers start tasks without asking, and a running task cannot be taken back. So a limit that is only
approached, as by periodic reports, fails for long tasks: two shards that each start 20 tasks of a minute stay at 200% for that minute.

## Options

Only the last was built. The others were rejected on the code, without a measurement.

| Option | Why not |
|---|---|
| Withhold assignments in the log, as `max_concurrency` does | A task would count from its assignment, through its queue and its commit. A task that waits for a restore would hold the permit that the restore needs, which is why `max_concurrency` makes checkpoints. Each change of a shard's share would be a log entry. |
| Shares from the backlog reports, every 0.15 s | The overshoot above. A quota of 1 on 4 shards, or one task with `cpus=4` in shares of 2, starts nothing. |
| One arbiter for each quota, on the shard of its name's hash | It is exact and simple, but an outage of that shard stops the user's runs on all others, and every worker must reach it. |
| Grants to workers, and answered claims between leaders | Chosen. |

## Design

- **Only running tasks count.** A worker reports its running and next queued tasks for each run, and gets a grant. A task that is blocked, deferred
  or being installed is in no queue, so it requests nothing and causes no deadlock. Within a grant, tasks follow each other without a message.
- **Runs are served in order, not in shares.** The first run can take the whole quota, so a small quota and a wide task need no rule of their own.
  The order is the queue's. A run's ideal duration is computed on its quota, or aging would put an old large run before every new small one.
- **A claim is answered before it is used.** Of two leaders that raise their claims at once, one sees the other's. A claim is what the shard holds plus
  unheld slots, never its target: otherwise a third shard could not refill its own slots while two others hand over long tasks.
- **Workers get equal grants.** A worker with a full grant may move its queue, and throttled peers look idle. With unequal grants the queue would move back and forth.
- **A new leader is silent until the owners of its tasks have reported,** so the other leaders keep its predecessor's claim.
- **The table** is written on shard 0. Its digest is in each report, and a shard whose copy differs reads it and logs the difference.
  That one path serves a change, an added shard, a restored one and one that was down.

## Measurements

All are single runs on 3 cores of a machine with a load average of 60 to 150. docs/quotas.md has the accuracy under faults. No run exceeded its quota at any sample.

| Case, 3 shards | With a quota of 8 | On a cluster of 8 slots |
|---|---|---|
| Tasks of 10 ms | 71% | 65% |
| Tasks of 50 ms | 95% | 91% |
| Chains of ten tasks of 10 ms | 60% | 62% |
| Chains of ten tasks of 50 ms | 82% | 91% |

| Case, quota of 4 | Time | Ideal |
|---|---|---|
| 200 runs of two tasks of 0.1 s | 12.2 s | 10 s |
| 80 tasks of 0.1 s with 1 to 4 `cpus` | 6.5 s | 5 s |
| Four tasks of 0.2 s beside a run of 2,000, five times | 0.36 to 0.77 s | 0.2 s, and the wait for running tasks |

| Three alternating runs each | No quota | A quota that does not bind |
|---|---|---|
| A run of one task, median of 30 | 26, 16, 25 ms | 32, 27, 25 ms |
| 10,000 empty tasks | 1.6, 1.8, 2.4 s | 2.3, 1.7, 2.4 s |
| A chain of 200 | 2.4, 1.9, 2.3 s | 3.4, 2.3, 2.9 s |

A run without a quota pays a few attribute tests per task. 30,000 empty tasks took 4.7, 4.5 and 4.0 s of the nodes' CPU before the workers' part, and 4.5, 5.2 and 3.9 s after it.

## What failed

- The simulator found a deadlock in 3 of 300 seeds. A task with `resources` that was queued while its shard was suspended requested no slot, and nothing made it ask again.
- A changed table was first applied at the leader's next tick. For those 0.1 s after `set_quota` had returned, a task could start in a withdrawn pool.
- Wrong guess: that the 69% of 10 ms tasks came from the grants. A cluster without a quota does no better, since a slot spends about 4 ms outside the function there.
- The benchmark first showed 95% for long tasks, because it lost the starts of the tasks that the final cancellation killed.

## Not measured

More than 3 shards, and hundreds of users with quotas. Each changed report goes to every other leader. A leader spends at most a fifth of its time on allocations, up to a delay of 0.1 s.
