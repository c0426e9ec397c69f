# What separates the real peak from its model

## Problem

The first 130 s of seed 21 offer 16,980 tasks/s. Without kills, the production scheduler on a fake clock
had p50 1.09 and p99 2.75 there, with 96 of 1,845 runs above 1.5. Real processes (`8eff445`) had 1.31 and
3.40, with 571. The slowest small runs spent 0.53 s in commits.

`/proc/PID/schedstat` during a burst on VM B showed why. A leader ran for 45-60% of the time and waited for
a core for 38-46%. A worker waited 2.2 ms per wake and an executor 7.5 ms. With 850 workers at the same
load per worker, commits took 0.08 s of a run instead of 0.38 s. So about 15% less CPU would close the gap.
**That was not reached.**

## CPU

Consecutive runs of one configuration differed more than most changes: p99 3.15 and 2.33 on one cluster.
Changes were therefore compared on two clusters of about 400 workers that ran at the same time, or on
halves of one cluster. Figures are worker µs per task.

| Attempt | Result |
|---|---|
| Kept: no queue scans after an empty result or a delegation, no prefetch of local inputs, fewer calls | 1,108 to 1,074; 1,148 to 1,103 |
| Poll only shards whose tasks have been queued for a whole tick | 1,032 to 1,036; 1,195 to 1,206 |
| `MADV_COLLAPSE` on half of the workers, this time on VM A | 958 against 948 |
| Load an event's hot objects in parallel (`experiments/cold-cache-cost/hot_object_prefetch`) | 1,015 to 980, against a control that pays for the same wrapper |
| The same for every cache line of those objects | 1,015 to 1,004 |
| Three shards with 12 ms rounds, instead of two with 8 ms | Commits 10% shorter, store 15% costlier, the same p99 |
| Reserve 4 to 6 cores for replicas; `SCHED_OTHER` for workers | Within the variation of consecutive runs |
| `SCHED_IDLE` for workers and executors | Leaders wait for 8% of the time, but throughput falls to 15,700 from about 16,800 |

A worker's samples were 31% executor replies, 17% store messages, 15% peer messages, 15% datagrams and 15%
reading and decoding. Huge pages and the prefetch of objects were the wrong guesses: both assumed that
address translation is most of a cold wake.

## Placement

The production scheduler on a fake clock, 30 s of seeds 31, 32 and 33:

| Forward limit | p99 | Peer messages and claims per task |
|---|---|---|
| 2 | 1.27, 1.64, 1.57 | 1.06, 1.32, 1.33 |
| 8 | 1.22, 1.58, 1.46 | 1.13, 1.57, 1.47 |
| 8, and a worker with a queue counts as 3 (kept) | 1.25, 1.59, 1.55 | 1.06, 1.34, 1.32 |

The compiled model over 755 s of seeds 22 and 23 has p99 1.47 and 1.50. Seventeen other weights and
thresholds gave 1.42 to 1.52, the best with twice the messages. So the policy leaves no margin for CPU
waits or kills. The larger real gains were the choice of shard and the prefetch of wide joins
([scale-out.md](scale-out.md)).

## Recovery

After a pause, the shard waited 2 s, and then the reader of a lost input waited 1.6 s more for the same
worker. The shard now names released holders, and their timeout is 0.75 s. They are still asked, because
the suspicion may be wrong. A queued task also reports a lost input without waiting for a slot. The two
changes were measured together, in one pair of 350 workers per fault:

| | Before | After |
|---|---|---|
| Pause: latest restart; delay of touched runs, p50 / p99 | 4.98 s; 2.16 / 5.00 s | 4.02 s; 1.79 / 4.04 s |
| Kill: the same | 2.80 s; 0.82 / 2.93 s | 2.36 s; 0.67 / 3.47 s |

## Three long runs

751 s of seed 71 ran three times on VM A. The first exceeded its 900 s limit without a report; its CPUs
waited 1,951 s for the host. The other two skipped the per-task records. The second waited 1,781 s, had six
elections, and gave 1.51 / 7.93. The third waited 994 s and gave 1.23 / 3.13. Its 30 s intervals:

| Steal time | Intervals | p50 | p99 |
|---|---|---|---|
| 0% | 6 | 1.05-1.16 | 1.28-2.09 |
| 1-5% | 12 | 1.11-1.46 | 1.83-3.11 |
| 7-12% | 7 | 1.22-2.00 | 1.87-4.47 |

Five of the quiet intervals were the last, so the cluster does not degrade with time. `b60d52b` had given
2.47 on another seed and host, which suggested a regression. Two clusters of 380 workers then ran 600 s
side by side with kills: `be3f8e1` had 1.088 / 2.21, and `9aac46c` 1.085 / 2.20. That pair did not saturate
the machine, so a regression under saturation is not excluded.
