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

## A long run on a quieter host

`5f5c164` ran 765 s of seed 224 with 0.8% steal time, without the per-task records: 1.13 / 2.01, and no
election. Its 18 intervals without steal time had p99 1.37 to 2.53, rising with the offered rate. The worst
interval had 18,469 tasks/s, 4% steal time and p99 3.48.

## Shallow, wide runs

In the compiled model, nearly every run above 1.5 has over 3,500 tasks. In 70 s of real seed 201, 15 of the 22
slowest runs were the Seismology trace: 1,100 roots and one join. Its last root started 0.3 to 0.9 s after the
first, and one worker had up to ten of them. The join started up to 1.1 s after its last input.

The attempts below ran as two simultaneous clusters of 520 workers, each on 16 cores of VM A, for 40 s at 7,500
tasks/s. Unlike the earlier pairs, both saturate their cores in a burst. At this size the ideal p99 reaches 1.9.

| Attempt | Model | Real pairs, before to after |
|---|---|---|
| Kept: a worker that has queued its share of a run forwards further | Mean of the slowest 3%: 1.61 to 1.57; delegations per task 0.39 to 0.51, claims 0.41 to 0.37 | p99 2.08 to 2.02, 2.25 to 2.20, 1.64 to 1.60, 1.54 to 1.46, 1.46 to 1.47. Runs above 1.5: 69 to 54. The same mean and CPU. |
| The same, counting running tasks too (`experiments/peak-load/share-of-held-tasks.patch`) | 1.56; 0.56 delegations | p99 2.23 to 2.28, 2.26 to 2.19, 1.66 to 1.61, 1.58 to 1.57; up to 3% more worker CPU |
| Keep one task instead of the fan-out's share | Compiled: p99 1.50 to 1.45, for 15% more claims. No consistent gain with the production scheduler. | Not run |
| No size slack for a narrow stage (`narrow-stage.patch`) | Compiled: 1.50 to 1.46 | The root waits 33 ms less and later tasks 57 ms more |
| Forward a task again after 1 s in one queue | Compiled: 1.50 to 1.46 | Not built |
| Executors at nice 7 instead of 12 | | Mean 1.229 to 1.242, 1.268 to 1.247; the join is no faster |
| Workers and executors at nice 3 instead of 7 | | Mean 1.234 to 1.264 |
| Surplus from 0.2 s of wait instead of 0.1 | | Mean 1.180 to 1.183; 2% less worker CPU |
| The largest send buffer for an executor's socket (480 workers on VM B) | | The join's delay 0.35 to 0.32 s |

The send buffer and the niceness were wrong guesses about the join. Its delay is spread over the hand-off, the
claim and the loading of its inputs, each of which waits for a core.

**The kept gain did not appear on separate machines.** There, 0.2.0 had p99 1.95, 2.36 and 1.48, and `5f5c164`
2.01, 2.42 and 1.47. Those single runs were not alternated and include other changes. A forward takes longer
on a network, which may cancel the gain.

## Ranges that returned to their sender

The origin of a 5,000-way fan-out sent 35 delegations, where T4 allows 16; that had never been counted. Each
of its 8 recipients chose 8 of about 17 neighbors, so half of them sent a range back. With the sender excluded,
the origin sent 11, 14 and 10. The fan-out's time is unchanged: 95 ms before, and 93 and 101 after.
