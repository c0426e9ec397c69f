# One placement policy, in seconds

## Problem

The scheduler of 0.2.1 had 62 constants and five modes, took every task to last 0.425 s, and knew nothing of links. On the
pipeline mix with loaded links its p50 slowdown was 1.5 to 1.7, where a central scheduler without costs has 1.02.
[docs/architecture.md](../docs/architecture.md#placement) states the policy that replaced it.

**Both goals are missed.** At 128 workers, on seeds that were not tuned on, p99 is 1.25 to 1.31 times the ideal's (goal 1.25; 0.2.1 has
1.26 to 1.68), and p50 is 1.41 to 1.48 (goal 1.15; 0.2.1 has 1.49 to 1.70).
In a separate model, a central scheduler with exact knowledge and real transfer times has p50 1.13 to 1.15 on
this mix at 128 workers, and the policy that was planned has 1.23 to 1.27.

## Method

- **Real processes:** 128 workers x 8 slots on 32 VMs of 3 cores with TLS, 2 ms round trips, 410 MB/s per VM, payload scale 0.085,
  1,920 tasks/s for 30 s, a worker killed every 10 s (`benchmarks.scale_out`). A measurement has about 50 runs, so p99 is the maximum.
  Each row is one measurement. One commit gave p50 1.39 and 1.46 half an hour apart, and the VMs' speed varies,
  so differences of about 0.1 mean nothing.
- **Model:** `experiments/placement-in-seconds/model.py` runs the production scheduler and leader on a simulated clock, with links
  and without CPU cost. Its figures are over 3 to 6 of the tuning seeds 1, 2, 8, 11, 12 and 14.

`variants.py` has the variants for both.

## Real processes, seeds that were not tuned on

These are the first three seeds from 101 whose offered rate is within 10% of the nominal one.

| p50, p99 | Seed 101 | Seed 104 | Seed 105 |
|---|---|---|---|
| Ideal | 1.03, 2.18 | 1.02, 2.82 | 1.05, 3.98 |
| 0.2.1 | 1.54, 3.66 | 1.49, 4.01 | 1.70, 5.01 |
| This policy | 1.43, 2.79 | 1.41, 3.53 | 1.48, 5.21 |
| With fewer load samples, as released | 1.30, 2.68 | | |
| `neighbors-only` | 1.40, timeout | 1.37, timeout | 1.81, timeout |
| No join collection | | | 1.75, 5.46 |
| `no-reservation` | | | 1.71, 5.20 |
| `no-prefetch` | | | 1.59, 5.44 |
| `no-narrow-stages` | | | 1.53, 5.30 |
| `even-slot-times` | | | 1.45, 5.10 |

A timeout is one run that was unfinished 16 s after the load ended; the cause was not examined. Predicted slot times show no gain here.
The policy moved 441, 723 and 670 kB per task, and 0.2.1 moved 502, 681 and 583. The slowest commit took 2 to 8 s, and 0.3 to 0.7 s
in 0.2.1, with equal medians; that cause is also unknown.

## Real processes, tuning seed 8

The ideal has p50 1.03 and p99 5.16. Rows in one group were measured one after another.

| | p50 | p99 | kB moved per task | CPU ms per task |
|---|---|---|---|---|
| The planned policy: wait + 2 x transfer | 1.89 | 5.04 | 1,054 | 24.1 |
| Weight 10, slack for wide runs, finished work counts 40% | 1.50 | 5.34 | 480 | 17.5 |
| 0.2.1 | 1.56 | 5.76 | 494 | 13.2 |
| Weight 6, narrow stages go early, the cheapest tasks move | 1.39 | 4.90 | 513 | 17.1 |
| | | | | |
| A later default | 1.48 | 4.72 | 637 | 19.5 |
| `neighbors-only` | 1.53 | 4.99 | 661 | 19.5 |
| `flat-prices` | 1.51 | 4.65 | 1,027 | 23.6 |
| No join collection | 1.48 | 4.44 | 626 | 19.4 |
| | | | | |
| A later default | 1.43 | 4.45 | 551 | 19.3 |
| `costly-transfers` | 1.61 | 4.50 | 487 | 18.1 |
| `no-rebalancing` | 1.48 | 4.74 | 484 | 18.2 |
| 0.2.1 | 1.63 | 6.17 | 476 | 16.4 |

## The model, one change at a time

Each row compares with the default of its time, which is the first figure of each pair.

| Change | p50 | Mean | kB per task | Kept |
|---|---|---|---|---|
| Slack for wide runs | 1.28 to 1.29 | 1.53 to 1.55 | 579 to 388 | Yes |
| No rebalancing | 1.25 to 1.31 | 1.53 to 1.62 | 668 to 510 | No |
| No collection by a join's last input | 1.25 to 1.28 | 1.53 to 1.53 | 668 to 670 | No |
| The first input collects joins of over 3 inputs | 1.22 to 1.22 | 1.51 to 1.50 | 530 to 532 | No |
| Evenly spaced slot times instead of predicted ones | 1.28 to 1.32 | 1.58 to 1.58 | 420 to 409 | No |
| Batches are not cut between joins | 1.28 to 1.27 | 1.58 to 1.60 | 420 to 454 | No |
| Narrow runs do not keep a slot through a longer fetch | 1.22 to 1.24 | 1.51 to 1.55 | 530 to 536 | No |
| Narrow stages do not go early | 1.28 to 1.28 | 1.58 to 1.57 | 420 to 400 | No: real runs waited 0.5 s for their root, and now 0.06 s |
| Samples of 32 loads, not 12 | 1.25 to 1.28 | 1.53 to 1.53 | 668 to 717 | No |
| Loads omit the successors that will take over a slot | 1.22 to 1.23 | 1.51 to 1.51 | 530 to 524 | Yes: it is simpler |
| A copy is charged to 2 readers, not 8 | 1.25 to 1.25 | 1.50 to 1.50 | 562 to 510 | Yes |
| No aging | 1.27 to 1.27 | 1.60 to 1.56 | 661 to 659 | No: p99 rose to 1.46 times the ideal's |
| Links 100 times as fast | 1.25 to 1.16 | 1.53 to 1.39 | | |

At 1,000 workers and 4 shards the model gives p50 1.18 and p99 1.75, or 1.2 and 1.45 times the ideal's on two seeds.
`neighbors-only` gives 1.20 and 1.89 there, although it forwards at no cost and has fresh loads.

## Many narrow runs, as on a large cluster

A trial on 832 real workers gave p50 1.96 and p99 4.68 (0.2.1: 2.19 and 5.70; ideal: 1.00 and 1.55), with 1,280 kB per task against 1,130.
Every run is narrow there, so its link weight is low. A steeper weight, `policy.LINK_WEIGHT_SLOPE=20`, **saves bytes but raises p99, and
was not kept.** It may still win where links or CPUs are saturated.

| Slope 3 to 20 | p50 | p99 | kB per task |
|---|---|---|---|
| 128 real workers, `--max-run-size 750`, seed 8 (ideal p99 1.54) | 1.23 to 1.23 | 2.02 to 2.16 | 752 to 640 |
| The same, seed 2 (ideal p99 1.32) | 1.30 to 1.47 | 2.12 to 2.35 | 822 to 750 |
| Model, 832 workers, 8 shards, scale 0.085 | 1.26 to 1.27 | 2.38 to 2.49 | 913 to 766 |

## Wrong guesses

- **That a task should move whenever it starts sooner.** In a run with several tasks per slot, another of its tasks then starts later.
  The planned policy made one delegation per 3 tasks, doubled the bytes, and was slower than 0.2.1. The model hid this, because its
  transfers cost no CPU time.
- **That join collection is the largest gain.** The siblings in this mix end within 150 ms of each other, which hides little of a transfer.
- **That any last input may collect.** When a shared input committed late, its producer fetched the other inputs of all its readers:
  246 slow transfers on one link. At 1,000 workers the model's p99 was 6.0, and 1.75 after this and two smaller changes.
- **That least remaining work suffices as an order.** With aging, the end of a 5,000-task run had nearly the deadline of a run of 100 tasks.

## What remains

A run near the median takes about 1.1 s longer than its critical path of 3.2 s. About 0.6 s are waits for a slot, mostly at its fan-out,
and 0.2 s are fetches, mostly of joins. A running task is never preempted, and a fan-out's durations and sizes are unknown until its
first task ends. Not built: letting a worker whose slot frees take a more urgent task from a sampled peer.

**On saturated CPUs, rebalancing adds to the overload.** With 125 workers on 4 cores (`benchmarks.mix --rate 1900 --max-run-size 1500
--one-user-per-client --duration 12`) there are 1.8 delegations per executed task. Pausing for 50 times the duration of each pass gave 1.3,
and 24 of 56 runs still timed out instead of 28. It was not kept.

## Sharing, hot inputs and short tasks

`growth.py` and `benchmarks.throughput --workers 5 --shards 2 --clients 2 --runs 200`, on an 8-core VM:

| | 0.2.1 | Now |
|---|---|---|
| Slowest 30 x 50 ms run beside another user's 200 x 0.7 s with `priority=1` | 17.8 s | 1.05 s |
| 4,000 readers of 8 inputs of 30 MiB, 16 workers, warm | 1.1 s, 101 copies | 1.7 to 1.9 s, 23 to 27 copies |
| `benchmarks.hot_inputs --workers 16 --link-mbit 2000 --scale 0.6`, warm | 2.9 to 3.2 s | 1.3 to 1.5 s |
| Tree of 4,095 additions, 4 workers, warm | 0.13 to 0.16 s | 0.17 to 0.24 s |
| No-op tasks/s, three alternating runs | 37,600; 36,200; 35,300 | 30,900; 32,300; 25,400 |

`hot_inputs` has 0.4 s of work per slot. It took 2.2 to 2.6 s at four settings of the weights, because the producers of its inputs ran on
one worker, whose link sent every first copy. Roots with 32 or more readers now go to different workers.

The 4,000 readers have no link limit. They are CPU-bound on 8 cores, and were slower than in 0.2.1 before that change.
On a busy 32-core machine they took 0.72 to 0.78 s, twice their bound.
The no-op rate includes all changes of this release: worker, leader and executor each use about 10 µs more per task. A profile of the
worker had no function above 7%, and one pass over them gained 1 to 2 µs.

In `flood.py`, six small runs beside a flood of tasks of up to 10 s had slowdowns of 1.1 to 1.63.

## Peak memory of a reduction

- **Problem:** 2,000 outputs, arity 4, 2 workers x 2 slots, 6 clusters at once on 8 cores. A run's peak was 41 outputs at the median and 77 at most in 24 runs (0.2.1: 22 and 24). Batches and rebalancing split subtrees between workers, and moved ranges interrupted the recipient's subtree.
- **Changes, cumulative (median, maximum):** batches end at subtree boundaries: 35, 54 in 12 runs; moved tasks form contiguous subtrees: 27, 45 in 24; no move to a peer with over 32 queued tasks per slot: 26, 39 in 48. The model's p50 stayed 1.22 on seeds 1, 2 and 8, with generated shapes only.
- **Not kept:** batches of 256 tasks per slot gave 37, 71 alone (12 runs), and 28, 40 with all three changes (24 runs).
